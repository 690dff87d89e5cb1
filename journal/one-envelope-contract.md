# One envelope contract

Credit, thresholds, the self-supply limiter and the backstop needed inverter features that real homes lack. [Three rows on the
voltage with no device power](../docs/envelopes.md), called N, replace them. This supersedes the entries on
[measured state](measured-state.md), [lost credit](lost-credit.md), [self-supply](self-supply.md) and the [backstop](voltage-backstop.md).

## Results

`python -m benchmarks.scorecard ROW --homes 6000 --seed 4711`, in virtual time. Tuning used seed 1, on the same imported networks.
Rows marked * used seed 77, before the margins on growth. Only `wrong-records` had an audit violation.

| case | goal | measured |
| --- | --- | --- |
| three-phase town at noon, solar curtailed (even, uneven cells) | 28% | 28.0%, 30.5% |
| with standard curves | 20% | 37.1%, 38.7% |
| with 70% polled | 38% | 38.9%, 40.1% |
| 19:00, EV power served; +800 MW per 3 million homes | 70%; on target | 66.1%, 75.5%; on target |
| ENWL and Melbourne, points above the optimum; with curves | 22; 22 | 25.4; 33.3 |
| the same, all polled; with curves | 30; 26 | 42.6; 40.8 |
| cost of one polled home to its neighbours | 2 points | 0.8 |
| * cars undercharged overnight, town; feeders | 1% | 1.3%; 0% |
| * `cre21` curtailed (optimum 60%); with curves | 75%; 30% | 90%; 85% |
| `wrong-records`; `heat-wave`, points above right records | 15 | 22.7; 1.7 |

In `wrong-records` one cell stayed outside for over 30 s: at 1.1002 pu with this seed, and at 1.106 pu with seed 77, whose deepest
excursion was 0.038 pu. `cre21` has 0.012 pu of room at its highest cell, which bounds the whole feeder. Homes with curves lose
commanded absorption, and get no credit for a response that has not been measured.

## The frontier

Solar curtailed in whole runs with seed 77, before the margins on growth: 4 minutes of the town, and 30 minutes of ENWL 3-1 with
one-minute loads.

| variant | town | ENWL 3-1 |
| --- | --- | --- |
| default | 28.8% | 52.8% |
| `minimum_headroom_fraction = 0`, the whole reserve | 38.4% | 60.6% |
| 0.5 | 28.9% | 47.0% |
| 1, the box alone | 29.7% | 46.7% |
| no coincidence row | 29.3% | 46.7% |
| `max-total`, so no fairness | 27.8% | 47.5% |
| no commanded absorption | 39.9% | 58.8% |

The box is the main cost: ENWL 3-1 peaks at 1.073 pu with the box alone, and its optimum curtails about 14%. None of these runs had an
excursion, so they are too short to show what the reserves prevent.

## Decisions

| choice | alternative, and why not |
| --- | --- |
| The cell head derives N for both tiers from one sample. | Sending N with grants mixes samples. A shard has all cells of its feeders anyway. |
| A cell always releases old grants, and is charged a residual. | Waiting until its charges fit would block a feeder for minutes behind one polled home. |
| Prices change multiplicatively, from the previous plan's. | An additive floor of 2% diverged, and served 30% of the requests. |
| A feeder damps changes of request. | A smaller budget needs less allowance, so the cell asked for more. Budgets alternated by 10% in every round. |
| A cut-off cell keeps its last tolerance. | Its unknown export counted twice, and took 24 of a town's 78 MW before any lease had lapsed. |
| Growth alone leaves room for one unread load. That costs 2 to 4 points, and cleared 11 of 16 failing seeds. | Counting every offline home at its planning share would let one cut-off cell starve its feeder. |
| A token bucket limits plans for noise. | Half of the three-phase cells were planned in every round. |
| Readings cannot improve N beyond the source's band. | A low source can return at any time. The cost is capacity behind a tap that is lower than its record. |
