# A busy node deposed a healthy head

**Found by** `test_twice_the_capacity_costs_no_lease_and_no_report`, after an unrelated change moved one message. A feeder head moved
although every node was equally loaded.

**Cause.** A node announces its own stalls, so that its peers wait longer for it. But it ticks between the messages of a burst, while
its peers' heartbeats are queued behind them. It then suspected a peer that had sent every heartbeat on time. That happened several times a
minute, and an election succeeded when two nodes did it together.

**Fix.** A node without spare capacity waits for a peer at least as long as it asks others to wait for itself. The test is unchanged.

**Cost.** Such a node notices a silent peer after up to 2 s instead of 0.25. A closed connection is still noticed at once.

**Test.** `tests/consensus/test_busy_observer.py`.
