# The console left a block running, or ran it ten times too long

**Found by** the independent test of the console.

| how it showed | cause | fix |
| --- | --- | --- |
| Stop left a block running that had started 0.4 s before. | The console judged that by a server time up to 2 s old. | It sends the cancellation whenever a block is stored, and the cluster decides. |
| So did a reload just after Stop. | Only targets were passed to the next load. | An unconfirmed Stop is too. After its 12 s, the console asks for another. |
| A green "Stopped" stayed while a later block ran. | Scheduled reports counted as the Stop's own. | A report with a block ends that state, which also names the next block. |
| `8,5` minutes became 85. | Chromium's number input drops the comma. | Both fields use the parser of powers, with a range. |

**Cost.** A Stop beside a later block changes the schedule's version, and a Stop in a block posts 0 MW twice.

**Tests.** The last five of `tests/api/test_console_schedule.py`.

**A regression,** found by the independent test of this fix: a post during an unanswered Stop ended the Stop before its cancellation, and was added to the block.
The cancellation now continues after a post, and the console stays on its resource until the answer (`test_post_during_a_pending_stop_does_not_keep_the_block`).
