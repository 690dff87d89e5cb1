# One dead gateway stopped the rounds of a busy head

**Found by** the live promise check on three-phase Ruvela with polled homes (seed 8104). While its CSIP-AUS gateway was down, a shard
received telemetry from its other gateway three times, but had no round for 12 s, and 39 homes lapsed.

**Cause.** A node that sheds replanning does not repeat a poll that no gateway has answered, because the answers may be in its queue.
That also ended the poll's timer. A slow gateway then answered, the dead one never did, and nothing declared the poll overdue. So the shard
had no round for as long as the node shed work.

**Fix.** The timer continues without a repeat. The round starts within 0.5 s of the first answer.

**Cost.** A busy head whose gateways answer over 0.5 s apart can run one round for each. That was not measured.

**Test:** `test_busy_head_starts_a_round_when_a_slow_gateway_answers_beside_a_dead_one`.
