# Failures of P1 and P2 in fresh seeds

Of 7,200 fresh seeds, 28 had a voltage, rating, headroom or lease failure. Most were [readings of different ages](reading-ages.md) or
[volt-var response](audit-reference.md). These are the other causes, from those and later sweeps.

| seed | cause | fix |
| --- | --- | --- |
| 7201349 | A cell's residual was charged as a new grant, and outlived a derate's deadline. | It caps the released grants, and expires with them. |
| 8032464 | A default that moved between cells counted in both under a derate. | It counts only once it fits the feeder's total. |
| 8031022 | A model change ignored that a cell is charged at least its default grant. | Open in 0.4.0, and [fixed since](bugs/default-grant-at-activation.md). Checking that charge blocked a change under a 1% derate. |
| 8120866 | A new model covered slow leases and old defaults separately. | It covers each home's larger one. |
| 8052485 | A home got its first generator with a default of zero, on an unchanged network. | Open in 0.4.0, and [fixed since](bugs/first-generator-default.md). Waiting for the negative default blocked a change in the realistic field. |
| 8030877 | A new head's first grant assumed no load. | Growth checks the MV ratings in the present state. |
| 8120052 | After a 44 s outage, lapsed homes got their inherited limits beside an exceeded row. | For a lapsed home that is growth. |
| 8052539 | At 0.62 pu, a neighbour's effect was three times the linear one. | The least room shrinks to zero from 0.2 to 0.4 pu beyond a limit. |
| 8050983 | Delta windings added an importing phase's current to an exporting one. | Every three-phase feeder has the 20% export margin of an absorbing one. |
| 8001444 | Simulator: a new home started on the model's default. | It starts at zero. |
| 8001746 | Checker: a new model had no load history. | It inherits that. |
| 8120453 | Checker: a new model forgot commanded absorption. | It starts from what homes hold. |

I wrote the fix of 8120052 on reasoning alone, removed it for lack of evidence, and restored it when the seed appeared.

## Ruvela at 19:00

One of 64 virtual runs of 30,000 homes, with the lower limit at 0.95 pu, deepened an undervoltage by 0.0026 pu, like the live run. Homes
on other phases had export limits equal to minus their load. That allows no power now, but a battery covers any rise of the load. Such
homes are now stopped, as they already were for an overvoltage. That run, 23 more, 16 at noon and 16 with curves and polled homes then
had no finding. The live run was not repeated.

## Adding one home

On a three-phase grid of 1,200 homes, one added home took its feeder's export from 2.1 to 0.2 MW. The new ledger had no budgets, so rule 6
counted everything as growth. In the realistic field the feeder now stays within 2%. In the ideal field a dip of 30% remained, because
the simulator's first readings came from a solution for other loads. The simulator now solves the network when its model changes.

## Left open

- A forecast at 88% of a transformer's rating gets no import, where 0.5 kW a home is safe. Import ratings are taken at the lower voltage
  limit. A higher voltage is valid only if the lower rows enforce it, which costs export on other phases.
- The upper reserve is the larger of a load step and a load's end, not their sum. One load that ends as another starts peaked at
  1.0995 pu before the joint plans, and has no test.
