# A faulty `clients.csv` kept revoked clients authorised

**Found by** two independent tests of the gateway. With one invalid row, an empty file, or a file that was unreadable for 3 s, a
deleted client got fresh controls for as long as the test ran.

**Cause.** Any error left the previous table in force. The reload also noted the modification time before it read the file, and
tried again only when that changed.

**Fix.** Access is what the present file shows. An invalid row grants nothing and is logged. A file that cannot be read as a whole
refuses every client, and is read again each second. A change applies one check later, so that an editor's save can finish.

**Cost.** A revocation takes up to 2 s instead of 1. While the file is unreadable no client gets a control, so homes fall to their
defaults when their leases end.

**Test.** `tests/gateways/csip_aus/test_client_table.py`.

**A bug that the fix caused.** An independent test found that a device with two rows moved to its other home while one row was
invalid, and stayed there. A registration now records whether its client chose the home, and only an implied home follows the table.
`test_device_that_chose_its_home_stays_there_while_that_row_is_invalid` shows it.
