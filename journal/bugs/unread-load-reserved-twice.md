# A load that was never read was reserved twice

**Found by** the scorecard: noon curtailment rose with [the fix for unread load](unread-load-makes-room.md).

**Cause.** An offline home that a head has never read has its share of the load bound in `unknown_load_w`, which takes room from
every row. `unread_load_w` held that share again, and took it from the room for growth.

**Fix.** `unread_load_w` has only the rest, so the two together are `load_step_kw`.

**Failed attempt.** Subtracting the whole share overstated the room by 0.0001 pu, because only `unread_load_w` counts its current at
the emergency limit. The subtraction now allows for that.

**Gain.** The short scorecard's scenarios, seed 1, with the whole share subtracted and a draft of
[the load step's reserve](weak-bus-reserve.md) on both sides. Solar curtailed at noon fell from 38.1 to 34.5% in the town, and from
45.4 to 33.6% with uneven cells. Evening EV power in the town rose from 33.5 to 36.8%.

**Test.** `test_load_that_was_never_read_is_reserved_once`. Seeds 8700460, 8701207, 9400243 and 9650210 still pass.

**Cost.** None. The fix only returns capacity.
