# Capacity over a horizon, recovery energy, and chargers below 6 A

## Capacity

Each cell head integrates a hold on up to 512 of its batteries, and adds the power that lasts for six horizons to its
offers. The first estimator took solar, load and EV demand as constant. Seven holds suggested an error of up to 29%. A
bisection on the simulator's devices alone (6,000 homes, fixed envelopes) showed far more. Errors at 2 hours:

| forecast | 03:00 down | 07:00 up | 14:00 down | 16:00 down | 19:00 up |
| --- | --- | --- | --- | --- | --- |
| constant, batteries apart from the other kinds | +48% | -37% | +71% | +383% | +67% |
| in merit order, with the sun's curvature and no slope | +1% | -39% | +51% | +313% | +22% |
| **no history: a setting sun** | +1% | -64% | +5% | -54% | +22% |
| **15 minutes of trend** | -2% | -17% | -3% | -57% | +10% |
| **the previous day's profile** | +1% | -4% | +8% | +19% | +11% |

The three bold rows are the product, as its history grows. Without history it errs low on solar, because the desk
may sell what the API states. Astronomy would need the site's position, and would not cover load or EVs.

Real holds then showed what fixed envelopes hide: morning congestion excludes batteries, and 90% of the capacity at
08:00 lasted 4,870 of 7,200 s. With a profile of the admitted share it lasts. [The results of 0.3.0](results-0.3.0.md#tracking)
have the counts. The second day's one miss is 2 hours downward at 19:00, where 90% lasts 5,570 s.
[Capacity was overstated](bugs/capacity-overstated.md) has the causes and their fix.

## Recovery energy

The integral of the planned battery power ignores that an undispatched battery would have become full or empty, and
never returns to zero. Each sampled battery now has a simulated twin. A full battery hides its tariff charging, which
gave -0.179 MWh for a true -0.053. Keeping its last preferred power gives -0.061 for -0.060.

## Chargers

In closed loop, EV setpoints below 6 A are pooled in each cell, in an order that is drawn every 300 s. Pooled import
limits might not fit the network, so the planner instead pauses some chargers' demand and plans the cell again.

The first attempt had failed on four chargers behind a 7.5 kVA service: after 100 s all stayed at their 415 W default.
The cause was elsewhere. The load had passed its planning bound, and the stored bound then counted as slack for ever.
That case still overloads its service for a time, because its simulated load exceeds the 1 kW a home that it states.
