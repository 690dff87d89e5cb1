# Imbalance between cells, and export ratings

## Problem

The importer scaled each cell's upstream negative- and zero-sequence impedance as if every neighbour
were, per home, as unbalanced as the cell itself. A cell with only three-phase homes then assumed no
imbalance at all. The one test had nine equal cells, for which the estimate is exact.

I put a 100 kVA cell of six three-phase homes beside a 1,000 kVA cell of single-phase homes, at the end
of 15 km of 11 kV line, and solved the corners of the default study in OpenDSS.

| case | estimate: export + import kW, pu | bound: kW, pu |
| --- | --- | --- |
| the small cell on a higher tap, the large one on one phase | 121 + 111, 0.953 to **1.112** | 31 + 37, 0.974 to 1.088 |
| wye-wye transformers | 87 + 78, **0.927** to **1.114** | 20 + 30, 0.988 to 1.061, at half the load bound |
| delta-wye, equal taps | 174 + 154, 0.946 to 1.098 | 102 + 31, 0.966 to 1.075 |
| the same on 2 km of line | 515 + 496, 0.945 to 1.099 | 339 + 297, 0.965 to 1.079 |
| `examples/network` | 236 + 122 | 217 + 124 |

## Options

| option | outcome |
| --- | --- |
| charge every budget `abs(Z2)` on both sides, on branches that supply several cells | safe, but the third case fell to 42 + 25 kW |
| the same, less R where a budget's own positive sequence opposes its imbalance | chosen: 102 + 31 kW |
| also limit each phase to half of its cell's budget | not built: about 40% more where the feeder binds, by estimate, but a cell on one phase pays twice |
| a budget per phase in the grant | not built: nearly exact, but it changes the ledger, the wire format and the log |

The bound is loose, because a grant lets a cell put its whole budget on one phase. It costs nothing with
one cell per source, which is every public three-phase network here. A zero-sequence path between
cells is folded into the feeder's negative sequence, so the stored format did not change.

## Export ratings

Export was checked against a rating at the no-load voltage. A 20 kVA transformer that exported while
its neighbour imported reached 102.8% of its rated current in pandapower. It is now checked at the bus's
lowest voltage, plus the rise from the swing of its own homes between full import and full export, and
reaches 97.7%.

A first version left the homes' uncontrolled load out of that swing. With a stated load of 0.5 kW and
thermal limits on, it cost `max-total` 1.4% on Melbourne and SimBench, and under 1% elsewhere. It also took
one preset test to 96.9% of the central LP, so the swing now includes `load_kw` per home. That passes,
and the cost is 1.2%. SimBench with no option exports 16,570 kW instead of 17,310.
