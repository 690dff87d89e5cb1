# Operator limits

## Problem

The only lever was a derate, which stops at the defaults: a factor of 0.01 left a third of a feeder's
export, and cut its import too.

## Decisions

| question | option | result |
| --- | --- | --- |
| how to cap | the ledger's ceilings, as planned | not built: a new head's backstop would inherit them as its own, and a home is still charged its default |
| | lower the target defaults and desired leases (chosen) | the ledger's charges then are the acknowledgement |
| what cell groups log | their own budgets | not built: a cell that changes shard would have none until the dispatcher resends |
| | the whole table (chosen) | each head derives its part from the model's index, and the newest table repairs a group that lost entries |
| among homes | by rating | not built: a charging battery wastes its part, and a limit above present export would curtail |
| | need first, up to an equal cap (chosen) | 1,997 kW of a 2,000 kW limit was used |

Defaults get a quarter of a limit, so that three quarters can follow demand. The fraction was not tuned.
The part of each shard is fixed, so a shard under cloud does not lend to another.

## Measurements

A live cluster of three nodes and 3,000 homes had a target of full export. Two limits were set at 10 s,
all nodes were killed from 25 to 75 s, and the limits were lifted at 100 s. True export, in kW:

| time (s) | 9 | 11.5 | 20 | 50 | 90 | 104 |
| --- | --- | --- | --- | --- | --- | --- |
| one feeder, limit 0 | 958 | 6 | 0 | 0 | 0 | 972 |
| two feeders, limit 2,000 | 8,002 | 1,997 | 1,997 | 425 | 1,996 | 7,960 |

On live Ruvela, on a busy machine, in one run:

| limit | `PUT` | until `is_met` |
| --- | --- | --- |
| one feeder to zero | 7 ms | 3.3 s |
| all 900 feeders to 2,000 MW | 9 ms | 4.8 s |
| 48,000 listed homes to zero | 114 ms | 5.2 s |

Six dispatches took 27 to 42 ms before, and 22 to 48 ms under all three. A quarter of the seeds have
limits; 300 of 300 passed. Seeds check only that a limit holds once it is called met, because their
faults may delay it without bound.
