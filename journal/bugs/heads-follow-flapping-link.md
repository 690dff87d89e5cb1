# Heads follow a link that keeps failing

**Found by** a review of when heads return. If a node's link to the dispatcher's head is down for 2 s in every 4, its shard's heads
leave and return each time: 10 moves in 20 virtual seconds.

**Cause.** A replica's cost falls as soon as that link is up.

**Attempt.** A replica without the head counted the link as flapping until it had lasted `head_return_s`. That ended the moves, and 60
fresh seeds passed. But basic seed 2485, whose faults follow the heads, then had 15 inaccurate reports of 83: one had
`delivered_mw` = 0.0132 for a true 0.0105. That seed has field links with 6 s of delay and 30% loss. The cause of those reports was not
traced, and may be independent of the attempt, which was undone.

**Fixed** by [the relay](../relay.md). **Test:** `test_no_head_moves_while_a_link_to_the_dispatcher_keeps_failing`.
