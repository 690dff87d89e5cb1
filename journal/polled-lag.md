# Limits of a polled feeder only fell

**Problem.** A polled town with curves curtailed 38% of its solar power, where its plan curtailed 26%. Figures are the share of solar power
served in `real/town-noon` (3,000 homes, seed 1, from 900 to 1,050 s), in single runs at 36e4aebf.

| layer | served |
| --- | --- |
| the plan with neither the bound on hidden power nor the confirmation of readings | 76.7% |
| the plan | 74.2% |
| limits that were issued: polled homes, of 61.5 planned; direct homes, of 12.6 | 53.2; 8.9% |
| delivered | 61.8% |

**Cause.** Each reported change of load moves the box rows, by up to 0.02 pu at a weak bus. A polled home follows within 300 s, so in 97% of rounds
the charges exceeded some row of the feeder. Rule 6 then stops every limit that worsens it, which through the MV tree is all of them. Two rules
made each such round cost more:

1. Direct homes had to fit their cell's grant beside the polled homes' charges, and could not grow back.
2. A limit that a polled home had not fetched counted as growth in every round. So the home got the least of all plans since its last poll, and
   growth reached only the homes that polled in a rare round without an exceeded row.

| option | served | verdict |
| --- | --- | --- |
| direct homes never make room | 64.1% | a true overvoltage would last until the polls |
| growth counts when it is issued | 62.6% | by itself it moves the loss to direct homes |
| both | 67.0% | |
| both, but a cell with any row exceeded beyond its relief follows the old rules | 64.2% | an excess of 0.1% in a rating cost the cell's direct homes for good |
| **both, and direct homes fit the rows plus that relief** | see below | chosen |
| both, and a plan that leaves 0.004 or 0.007 pu unused | 65.8; 64.0% | the plan loses more than the limits gain |
| both, and a home's plan stays until its price moves by a factor of 1.3 to 2.5 | 67.2% | no gain: large loads move the plans, and noise does not |
| both, and the box counts a limit as net export at any load | 67.1% | no gain |
| both, and a home's priority survives a rise of its load | 67.6% | its plan loses 2 points |
| both, and a new polled reading is compared with its own power | 67.2% | no gain |
| both, and no cell's row stops another cell's growth | 69.8% | breaks the promise of the box |
| both, and no check of growth at all | 72.9% | the same |

So the rest of the gap is the price of the promise with polls of 300 s. Steadier plans, which the design expected to close it, gain nothing.

**Decision.** The *relief* of a row is what the present export of polled homes on other phases lowers it by, up to the emergency band. No target
removes it. Direct homes make room only beyond that, and a checked limit is withdrawn only beyond that. A derate, an exceeded MV row, or a voltage outside
the band restores the old rules for the feeder. Import keeps them, because its grants hold the appliance's reserve. One phase has no such relief.

The rule came after defaults that forbid generation were de-energised, which lowered the plan to 69.7%. `envelopes/noon-polled` has no curves.

| 3,000 homes, seed 1 | before | after |
| --- | --- | --- |
| `real/town-noon` | 58.1% | 61.1% |
| `envelopes/noon-polled` | 60.8% | 63.7% |

**Cost.** A round of a shard with polled homes has four more sweeps.
