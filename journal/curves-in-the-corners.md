# Volt-var curves in the corners

**Problem.** The rows reserved import for absorption on a home's own phase, and credited only the absorption that was measured at that
moment. So curves cost capacity (`noon-curves` curtailed 44%, and `noon` 33%), and their effect on other phases was outside the model.

**Decision.** Each sample solves the box's corners in AC with the curves settled. A row gains its worst corner with the curves, less its
worst corner without them. The linear rows still cover the subsets between the corners.

| choice | why |
| --- | --- |
| Corners by MV phase | Single-phase cells all call their phase A, so corners by LV phase miss one MV phase exporting alone |
| All corners in every sample | A prototype solved one in each sample. A limit takes half its slack in a round, so it filled its row before the harm was seen |
| Harm at the planned box, relief at the charges | Both grow with the box. A round may not exceed the box whose harm it knows, which delays growth by one round |
| Relief only as far as meters have shown the curve | "Not reported as disabled" is also what a gateway says for inverters with no curve. The prototype credited those, and no residual would have shown the error |
| No second solution of each cell at its highest terminal voltage | The prototype had one. With it, and without the three rules above, `noon-curves` curtailed 25.7%, against 27.0% now. It would add half to the cost |

| solar curtailed, seed 1, single runs | three reserves | prototype | now |
| --- | --- | --- | --- |
| `noon-curves` | 44% | 25.7% | 27.0% |
| ENWL 2-1, polled | 94% | 61.9% | 61.5% |
| Melbourne, polled | 70% | 31.1% | 35.5% |

**What curtails the town.** Once [defaults that forbid generation](self-supply.md) de-energised their inverters, `noon-curves` rose to 33%. With 6,000 homes, the mean of seeds 1 and 2 is 32.3%.
No single row below reaches the goal of 24%, and none was adopted.

| removed by itself | curtailed | why it stays |
| --- | --- | --- |
| the limit on the relief of curves that stop with their lease | 27.4% | a lapse would then remove credited relief |
| fairness (`max-total`) | 30.3% | far homes would lose their export |
| batteries' flexibility | 30.6% | the desk's offers need it |
| the check of growth, and its margin | 31.4% | the box would not hold between rounds |
| the solver's step rows | 31.6% | they reserve the appliance |

**Cost.** A shard with any curve solves both tiers at least 32 times in a sample, where it did three or four. Other shards pay nothing.
The corners later became the lanes of one solution ([the cost of a sample](estimate-cost.md)).

**Checks.** The audit settles the curves with its own solver. `test_limits_with_curves_hold_in_every_corner_of_opendss` replays a cluster's
limits under OpenDSS's own volt-var control.
