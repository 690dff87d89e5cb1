# A zero export limit counts as no power while a home's load is unread

**Fixed** by the second change below, with a mask of the homes whose load is read.

**Found by** seed 17002437, in a run of 5,000 fresh seeds.

**How it showed.** 10 s after an outage of the device links ended, a bus was at 1.0713 pu for a limit of 1.07. Load alone gave 1.0691.
The seed passes without meter errors, so those were suspected first. In the rounds that gave the two limits below, the controller already
placed the bus at least 0.029 pu beyond its limit, so the errors did not hide the overvoltage.

**Cause.** A home's export reach is its limit plus its load, and a load that the sample lacks counts there as 0 W. Just after the outage, two homes in
other cells of the feeder had no load in the sample. Their export limits rose from the lowest limit to 0 W, which added no reach, and so passed
the growth check. `_stop_self_supply` stops the homes of other cells only if their limit is negative. Both homes then supplied their own load.

| time, s | event | true voltage, pu | under load alone |
| --- | --- | --- | --- |
| 301.8, 303.3 | the two homes get a limit of 0 W | | |
| 304 | one supplies 1,570 W | 1.0702 | 1.0695 |
| 304.8, 305.2 | their loads are read, and they get the lowest limit again | | |
| 306 | the other supplies 1,647 W, because devices and links are slow | 1.0715 | 1.0695 |
| 309.2 | the bus has 0.0003 pu of estimated room, so the stop ends | | |
| 310 | a third home supplies a new load of 1,575 W, and the audit fails | 1.0713 | 1.0691 |

**Tried.** Both extend `_stop_self_supply` on a feeder with an overvoltage. They were patched into the simulator's process, and neither ran on real processes.

| homes that also get the lowest limit | result |
| --- | --- |
| all with a limit of 0 W | The seed passes. It also stops homes whose measured load fits the rows |
| those with a limit of 0 W and no load in the sample | The seed passes, and both homes keep the lowest limit. `tests/control/cell/leasing/test_self_supply.py` has the same results. Seeds 17100000 to 17100039 pass with and without it |

The second is the candidate. It recognises an unread load by `load_w == 0`, where a fix should pass a mask. It does not cover a bus that is just
inside its limit. Counting a bound of the unread load in the reach would, and was not tried.

**Cost** of the candidate. Beside an overvoltage, a home cannot supply its own load until that is read. In this seed, that withholds two leases of
0 W, under which the homes supplied 3.2 kW. The cost for homes that never report a load was not measured.

**Test.** `test_home_with_an_unread_load_does_not_take_a_bus_beyond_its_limit`.
