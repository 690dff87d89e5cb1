# Which outcomes may only warn

`simulate` exits with 0 unless a promise broke or the run failed, so each warning is a place where a
wrong result can pass. About 110 scenarios, most with 3,000 homes, varied one key or event at a time:
start times, device counts, cell sizes, intervals, planning values and every event kind. Fifteen ran
live and the rest in virtual time. The only violation came from emptying every disk at once, which the
assumptions exclude. The problems were all in runs that passed.

## Intervals longer than a target's validity

| `interval_s` | on target with a validity of 12 s | warned | with three intervals |
| --- | --- | --- | --- |
| 10 | 7 of 7 | no | |
| 11 | | | 4 of 4 |
| 11.9, 12 | 1 of 6, the zero target | no | |
| 15 | 1 of 5 | yes | 4 of 4 |
| 30 | 1 of 3 | yes | 4 of 4 |
| 300 | | | 4 of 4 |

Refusing such a scenario would rule out a 5-minute market. Posting more often than `interval_s` would
change the documented dispatch count. So the default validity follows the interval, in the same ratio
as 12 s to 4 s. Leases do not change, so a home that is cut off still falls to its default in 12 s.
With cut cells and a killed head, intervals of 11 to 30 s were all on target, and 4 of 5 at 300 s.
The warning remains for a user who sets a short `target_validity_s` explicitly.

## Voltages excused by the source

P1 assumes a source inside its planning band, so the audit counts other voltages separately. Could a
run reach that excuse unasked? Not in `town`, `city`, `failover`, `neighbours`, `field-faults` or six
public networks. But a `source_voltage_pu` band that excluded the grid's own setpoint left the simulated
source outside it for the whole run, and the check of true voltages could not fail. The source now
starts inside the band, so only a `source_voltage` event reaches the excuse.

Such a run still exits with 0: the user asked for a state that no promise covers, and the worst case of
the envelopes is still checked at the band's ends. A step of 0.03 pu reached 1.117 pu under the words
"All four promises held", so the verdict now says that voltages left their limits.

## Missed deadlines

They stay a warning. With a majority down, refusing targets is what P3 requires, and an exit code of 1
would not distinguish that from a lost dispatch.

## Events that did nothing

| event | what happened | now |
| --- | --- | --- |
| `partition_node` of `"all"` | it separated all nodes from no node: 15 of 15 on target through 17.5 s. The random seeds drew it too | each node is isolated; seeds 0 to 599 pass |
| a node event under `cellvpp desk` | a warning, but the audit's report marked the fault | the report omits it. A refusal would have ruled out the bundled `town` to `national` |
| a cut feeder link under `cellvpp desk` | nothing cut it, and the audit excused its cells | refused in an audited run |
| an event after the last interval | the report listed it | omitted |
