# One load reserve

**Problem.** A polled town with standard curves served 0 to 4% of its EV power, and curtailed 69% of its solar power. Three rules each
reserved a 12 kW load: the step row, the unread load of polled and offline homes, and a load that ends as another starts. Either of the
first two starved the town by itself.

**Decision.** Each voltage row reserves one appliance of 7.4 kW, and the minimum headroom never waives it. An unread load is that
appliance. What only a dispatch could add at a weak bus comes out of idle flexibility and offers.

| option, in a prototype | EV power served: polled town; `evening` | why not |
| --- | --- | --- |
| three reserves of 12 kW | 1%; 38% | starves the town |
| the minimum headroom waives the appliance | 55%; 75% | a weak bus reaches 0.907 pu |
| other cells may add 0.005 pu | 47%; 66% | an audit violation in one of four seeds |
| **one appliance, never waived** | 40%; 62% | |

## The leak

The *leak* is what leases add outside the band when 7.4 kW is added to the true evening state. It was at most 0.004 pu with three
reserves. Sampled 20 to 30 times in a run, the prototype's reached 0.008 pu with direct homes, and 0.020 pu with polled ones. Every peak
followed a real load step, so the probe was a second appliance. Three faults made that last longer, or go deeper, than it had to.

| cause | fix | effect |
| --- | --- | --- |
| A round checks only the box row, and a plan waited for a token | A tree is planned again in the first round that shows a load in its reserve | limits fell 20 s after the reading, and now fall in the same round |
| A polled home's load was averaged over 100 samples | It counts as reported | peak 0.0195 to 0.0075 pu in seed 1, but 0.0027 to 0.0055 in seed 2. EV power served falls from 45 to 39%, and from 64 to 53% |
| A row with a small box was never calibrated, so the appliance drew its current at 1 pu | Lower rows start with a gain of 1 / V_min | 0.0027 pu in a unit test, now under 0.0022 |

What remains is a load that no reading shows yet, plus the probe. Only a second reserve covers that.

Lowering the old plan in proportion, without the solver, restored the reserve as fast. It halved a cell's import (97 to 40 kW) where a plan
keeps 77 kW, so it was dropped.

## Side effects

- With fewer binding limits, the meters of a noiseless cell stand still, so they cannot contradict a false reading. Its first step of
  0.02 pu then cost a third of the cell's export. The steps are now 0.01 and 0.085 pu. Those values are fitted to the relief tests.
- The audit also judges a box at the loads last reported. Seed 8001746 needs that: a new home drew 4.4 kW and never reported it.

## Offers

The prototype ended a feeder's offers in a direction once a full dispatch would take a weak bus's reserve. In 3 of 170 fresh seeds the
plant then delivered almost nothing, although 45 to 99% of each device's range was safe. A row is linear between the expected and the
dispatched powers, so each device now offers the fraction at which its slack ends. All three seeds pass.

## Result

The polled town of 3,400 homes with curves, seed 1, from 40 to 50 minutes, with [the curves in the corners](curves-in-the-corners.md) too. Single runs.

| | solar curtailed at noon | EV power served at 19:00 |
| --- | --- | --- |
| three reserves | 69% | 4% |
| prototype | 32% | 45% |
| now | 38% | 39% |
| now, but with averaged polled loads | 34% | not run |
| now, but with relief from every curve, shown or not | 38% | not run |

The goals were 30% and 50%. Counting polled loads as reported costs about four points of solar power, and is what the promise says.
