# An acknowledged derate was missing from the operator log

**Found by** an independent test of the known issues. A derate ran while the dispatcher had no quorum. The node that took it lost
its disk, and with it the only record.

**Cause.** Urgent commands must not need the dispatcher's quorum, so their record waited in one local file.

**Fix.** Before such a command runs, the node sends the record to every connected node, and waits until it is on as many disks
as a committed entry. The outcome is copied in the same way. Each holder commits its copy; the log ignores repeats. Putting the
record into the feeder's entry was rejected, because a drain and a recovery have no entry.

**Cost.** Two more round trips with an fsync, only without the dispatcher's quorum. If too few nodes store the record in 1 s, the
command gets 503. A recovery still runs, because its node may be the last: its record is then on the same disks as its result.

**Tests.** `test_record_of_an_urgent_request_survives_the_loss_of_its_node`,
`test_only_a_recovery_runs_with_its_record_on_one_disk`.
