# One envelope contract

Credit, thresholds, the self-supply limiter and the backstop needed inverter features that real homes lack. [Three rows on the
voltage with no device power](../docs/envelopes.md), called N, replace them. This supersedes the entries on
[measured state](measured-state.md), [lost credit](lost-credit.md), [self-supply](self-supply.md) and the [backstop](voltage-backstop.md).

## Results

`python -m benchmarks.scorecard ROW --homes 6000 --seed 4711`, in virtual time. Tuning used seed 1, on the same imported networks.
Rows marked * used seed 77, before the margins on growth. Only `wrong-records` had an audit violation.
The table predates the [rules for incomplete readings](#incomplete-readings), which have the newer noon and evening figures.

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

[A later account](joint-plans.md) has newer figures for the results and the frontier. Its planner replaces the feeder's damping.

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

## Incomplete readings

Live three-phase Ruvela at 19:00 had 5 and 9 live-box findings in two runs, down to 0.9349 pu, and six seeds had voltage findings.
Each fix below has a test in `tests/envelopes/safety/test_estimation.py` that failed before it. Ruvela was not run again, so the
first and the last row are only likely causes of its findings.

| defect | fix | seed |
| --- | --- | --- |
| An offline home's load can be far above its planning share, and its battery can hide that from every reading. | Growth leaves room for the whole load step on branches with no reading below. The lower rows also leave room for the hidden part, on the whole path. | |
| Export beyond an envelope raised N in the lower rows, although it can end at any time. | It counts as unknown load, like excess import. | 7013213 |
| The only reading on a phase was 0.012 pu low, and relaxed that phase. | It counts as no better than the median of the phases. | 7115288 |
| A cell's only home was polled, and drew 5.6 kW at 0.87 pu. Its residual against the averaged load relaxed the upper rows. | Such a cell takes the source's band. Unread load counts as an error of power, with its current at the emergency limit. | 7113207 |
| A lowered limit could return to its unreleased charge while another cell's row was exceeded. | Rule 6 uses the previous limits across cells too. | |

With seed 4711, noon curtailment rose from 28.0% and 30.5% to 32.6% and 35.1%. EV power served went from 66.1% and 75.5% to 66.1% and
73.4%. The evening row now has two excursions that are no violation (at most 0.002 pu and 8.5 s), where it had none.

Rejected:
- Room for hidden load in the upper rows too, where it raises another phase. That curtailed 38.2% and 42.0%, and no finding needed
  it. So those rows cover only the planning share on branches with a reading below.
- Stopping every home of a cell whose overvoltage its phase records cannot explain. It changed no finding in four pairs of runs.

### Open findings

- **7013082, 7011209 and 7013139 are volt-var response alone.** A load of 4 to 8 kW unbalances a weak cell, and the inverters' reactive
  power moves another phase through the neutral. With no active device power, the three voltages are 1.1188, 1.0879 and 0.9123 pu,
  against findings of 1.1166, 1.0831 and 0.9123. The audit's load alone has no such response, and no envelope limits it. Self-supply
  would relieve 7013082, but the box includes zero power, so a row without room stops it. That needs a change of contract.
- **`wrong-records` counts relief that does not exist.** `compute_relief_pu` applies commanded absorption to the export of
  noncompliant inverters, which absorb nothing. That adds about 0.004 pu of relief. With their ratio set to zero in that function, seeds
  77 and 4711 have no violation, with one shard or the default. The audit is unchanged, so they still fail. The excursions are real:
  load alone, which includes noncompliant solar, reaches 1.128 pu.
- **7012215** (0.0005 pu): a residual of -0.005 pu under heavy import, with the source 0.005 pu high. Telemetry of different ages from
  two cells may explain it; that is not confirmed.
- A wholly offline cell keeps room only for its planning share, so that it does not stop its feeder's growth.
- A mean residual overstated the room by up to 0.0045 pu at a transformer's bus. The tests check only the phases and buses of homes.
