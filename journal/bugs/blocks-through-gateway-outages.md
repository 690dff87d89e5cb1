# A block paused when its gateway returned

A live test with py20305 failed in some runs. Lengthening its outage to 12 s made it fail in every run, and showed two causes.

1. **No offers, so no order.** A limit's level is interpolated in the offers, and is 1 beyond them. With offers of exactly 0 it was 0 instead. So once every
   polled home was unreachable, the order dropped the block, and the first lease after the return lacked it for a poll interval.
2. **A start in the client's future.** A restarted gateway does not list its predecessor's controls, so the client cancels them. py20305 follows the
   server's time in whole seconds, and so saw the new control start up to 1 s later. It followed its default in between. That control now starts 2 s earlier.

With both fixed, outages of 0, 8 and 12 s passed. An outage beyond the lease still gives the default, as it must.
