# Second reading of the checks that changed in 0.4.0

A fault test may be replaced only by one as strict, and no goal may be reached by softening the simulator, the audit or
the score. I wrote none of the product. This continues [changed-checks-after-extensions.md](changed-checks-after-extensions.md)
from 208175d. Each figure is one run.

## The audit against load alone

[load-alone-audit.md](load-alone-audit.md) has the figures before and after each restoration.

| where it was looser than its specification | verdict |
| --- | --- |
| 0.01 pu for wrong records or a pending tap, on the emergency band | **Restored:** that band has none |
| The same 0.01 pu in the 48 s rule | Accepted. Otherwise a home that uses an allowed box would fail at once. The excursion still fails after 30 s, which now has a test, as does the pending tap |
| A default that fell before its feeder's turn was not checked | **Restored** |
| Corners did not split single-phase cells by their transformer's phase | **Restored.** It was not on the author's list |
| 0.002 pu on top of load alone, also just inside a limit | Accepted, with a new test. It admits at most 1.102 pu, which load alone at 1.100 admits anyway |
| An excursion that a relief of under 0.002 pu would end is not relievable | Accepted: it is that same allowance |
| A poll and a ramp replace the 48 s where only polled homes can relieve | Accepted. A wrong limit at a steady load still fails at once |
| The live box accepts any load since three renewals before the token | Accepted. A reading needs a poll, a round to the feeder and one back. Tests pin 12 s, and 172 s with polled homes |
| Relief is power toward zero | Accepted: no envelope can command more |
| Means are over consecutive windows | Accepted. A mean that only a sliding window would find needs a relievable excursion, which has its own 30 s |
| Over 1% of skipped checks changes the verdict, and not the exit code | Accepted: the specification asks for the verdict |
| Ratings are checked without the change bound, and an overload after a load step has 30 s | Accepted, but it is **a weaker promise than 0.3.0's.** The box must fit the rating, so the excess is at most the load step, for a time far below a conductor's thermal time constant |

| test that changed | verdict |
| --- | --- |
| `test_screen.py` and `test_worst_case.py` were deleted | Their mechanisms are gone. Three properties had no successor, and now have one: zero limits near a collapse, every mixed corner in one round, and a neutral that load alone overloads. Overlapping checks no longer exist |
| The heat wave expects only `overload` | Accepted: the specification raised the threshold of relief to 0.005 pu. No violation before 30 s still shows that the box was safe |
| The evening source drop has an EV surge; unused envelopes and the collapse have large chargers | Accepted. The box ends at the ratings, so the old inputs are safe. The assertions are as exact |
| Zero limits at noon are relievable; no allowance for uncontrolled homes | Stricter |
| `forget-leases` fails over at 17 s instead of 9, with a high source | Accepted. The test must show the flaw, and the production code must pass the same scenario |

### Seeds that miss `nominal-neighbours`

0.3.0's corners caught that flaw in all of seeds 0 to 11, because they added the change bound to whole limits. The live box
is the promise, and where it holds, the flaw did no harm. But a seed in which a gross flaw does no harm cannot find a subtle
one either. The cause is the reserve, which keeps most boxes far from the limits.

| seeds 0 to 11 | caught |
| --- | --- |
| 0.3.0's audit and controller | 12 |
| the new audit, 0.3.0's controller | 3 |
| the new controller: basic seeds; all grids and fields | 1; 2 |
| the same with `minimum_headroom_fraction = 1` | 6 |

So `cellvpp seeds --no-reserve` now exists. It is an option, so that no fixed seed changes its workload. Its first 60 seeds
found one true failure, which the same seed hides with the reserve: seed 7, at 1.0838 pu for a limit of 1.08.
