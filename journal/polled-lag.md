# Limits of a polled feeder mostly fall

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
| both, and direct homes fit the rows plus the relief from other phases | see below | built in d31ba02b, and reverted |
| both, and a plan that leaves 0.004 or 0.007 pu unused | 65.8; 64.0% | the plan loses more than the limits gain |
| both, and a home's plan stays until its price moves by a factor of 1.3 to 2.5 | 67.2% | no gain: large loads move the plans, and noise does not |
| both, and the box counts a limit as net export at any load | 67.1% | no gain |
| both, and a home's priority survives a rise of its load | 67.6% | its plan loses 2 points |
| both, and a new polled reading is compared with its own power | 67.2% | no gain |
| both, and no cell's row stops another cell's growth | 69.8% | breaks the promise of the box |
| both, and no check of growth at all | 72.9% | the same |

Steadier plans, which the design expected to close the gap, gain nothing. They were not built.

**Decision.** Both rules stay. The box must hold at the loads last reported as soon as direct homes can restore it, and no home may fetch a higher limit
meanwhile. Commit d31ba02b eased both wherever a row was exceeded by less than what polled homes' export on other phases relieves it by. No run had an
excursion or a finding, but that is a weaker promise, and it credits export that may stop.

The figures below are from after defaults that forbid generation were de-energised, which lowered the plan of `real/town-noon` to 69.7%.

| solar power served, 3,000 homes, seed 1 | `real/town-noon` | `envelopes/noon-polled` |
| --- | --- | --- |
| the two rules | 58.1% | 60.8% |
| d31ba02b | 61.1% | 63.7% |
| the two rules, with [more weight for batteries](flexibility-weights.md) (chosen) | 60.0% | 61.6% |
| d31ba02b with that weight | 61.0% | 63.0% |
| direct homes fit the box beside the charges' true MV effect, instead of their grant | 59.3% | |

**A morning is worse.** From 08:30, with the profiles' showers of 12 kW, limits stayed at 45% of the need for ten minutes under a plan of 86%. At 09:25 load alone took
several buses to 0.93 pu, and the plan itself fell to 35%: a bus that may be at its limit stops each home whose export lowers its phase.

## Growth is issued just before a fetch

**Problem.** In a round with no exceeded row, every polled home was issued its plan, and charged for it until two polls later. Only the few that polled in that round fetched it. In
`real/town-noon` the charges then served 54% of the need while homes held 47%, and those unused charges filled the rows again.

The exceeded rows are upper ones, in one to three of 45 cell phases, mostly by 0.001 to 0.003 pu. Their causes are real: a reported load that moves a row by up to 0.02 pu, and a
polled voltage that saw an unreported one. Each lasts until its cell's homes have fetched a lower limit and confirmed it, which is one to two polls.

| change, by itself; `real/town-noon`, seed 1, single runs | curtailed | verdict |
| --- | --- | --- |
| none | 44.4% | |
| growth only within four rounds of the predicted fetch | 43.4% | chosen. Over 1,200 s on seed 2, 42.5 to 41.2% |
| the same, assuming a full interval after a home's first fetch | 40.3% | no gain: limits start 12 minutes later, and so have fallen less by the window |
| plans and a cell's own growth leave 0.003; 0.008; 0.012 pu more than other cells' growth needs | 43.4; 43.6; 46.7% | polled ENWL 2-1 loses 2 points at 0.003. With the chosen rule, seed 2 loses 1 |
| a home that cannot grow asks for no more than it holds | 51.1% | the grant shrinks below the polled charges, which stops direct homes |
| that for polled homes only, with 0.008 pu | 43.4% | 0.2 points |
| a limit may return to the one that its home last fetched | 43.8% | the home may have fetched a lower one meanwhile, and that return is then unchecked growth |
| no bound on hidden power; full relief of curves that may lapse | 43.2; 41.0% | unsafe, and shown only as bounds |

The chosen rule takes `envelopes/noon-polled` from 43 to 40.6%, and the LV feeders from 56.8 to 55.9%. It predicts a fetch from the home's last interval, so a client that polls
faster than its class still grows. A round that refused a negative limit's growth also raised it to minus the load, which lets the home cover a later load. It now keeps its limit.

Later trials, on seeds 1 and 2, which curtailed 43.1 and 35.2%, gained nothing either:

| change | curtailed |
| --- | --- |
| a cell's grant covers its polled homes' charges | 43.6; 34.8% |
| that, and polled homes ask for no more than they hold while a row is exceeded | 43.7; 37.8% |
| direct homes also make room for the margin of growth | 43.5; 35.0% |
| a plan in every round | 43.5% |

Of the 950 kW by which polled limits were below their plans on seed 1, plans and rounds had taken under 400. The rest was growth that no round admitted.

**The goal of 30% is outside the box.** The plan itself curtails 33%, as it does for direct homes with curves.
