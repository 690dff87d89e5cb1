# Reports that the meters contradicted

A report of -0.64 MW was once metered at -0.51 MW just after a cut healed, and
`scenarios/field-faults.toml` had 20 of 25 intervals on target. There were four causes. Each has a
directed test.

## Settling counted as a change

I expected envelopes shrinking under live setpoints. But the error was +0.19 MW for targets of -8, -0.64,
4 and 8 MW alike, and once the true change exceeded the feasible maximum. When a limit fell, the
baseline followed at once and the devices up to 1 s later, so a fleet with no setpoints at all metered
+246 kW on 1,200 homes. The baseline is what a home would do without a dispatch, so it now follows the
applied limits, in the meters and in the audit. Off-target intervals for those four targets in a town
fell from 6 of 200 to 0 with a cut, and from 6 of 200 to 0 with a cloud.

## Envelopes that clip live setpoints

This was real too. After a derate, a battery that was told to charge is already charging in the new
baseline. A report of -2.4 MW became -1.41 MW.

| option | verdict |
| --- | --- |
| count live setpoints as need | not built: requests would depend on the dispatch, and a derate must shrink them anyway |
| offer only what the next round will keep | not built: it delays every reduction by a period |
| **divide each cell's confirmed power again after a round** | the derate stays on target; in an EV surge at -8 MW, off-target intervals fell from 7 of 50 to 1 |

`Setpoints.revision` orders the frames. A revision changes no accepted share and no expiry, and leaves
out silent homes. It cannot move power between cells, so a target beyond the fleet's capacity was still
off target in 16 to 28% of intervals while that capacity moved: see [moving-capacity.md](moving-capacity.md).

## Slow links

With 0.5 s of delay, the simulated gateway closed each poll after 0.25 s and reported the slow homes as
offline. The dispatcher then compensated for lapses that never came. Waiting 1 s alone made the city-size
scenario worse (8 intervals off in two seeds, from 6), because it exposed the last cause: the head's
retry at 0.5 s started a new exchange, whose first acknowledgement erased the earlier answers just as the
report closed. With cumulative acknowledgements, both seeds have 25 of 25 on target.
