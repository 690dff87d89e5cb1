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
| Means are over consecutive windows | Accepted. Any pattern that lasts 20 minutes fills a window, and each excursion in it has its own 30 s |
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
found one true failure, which the same seed hides with the reserve: seed 7, at 1.0838 pu for a limit of 1.08. Before the new
controller landed, 7 of 240 such seeds broke P1 or P2. Seeds 7, 120 and 183 still do on d0cb5b5.

## The simulator and the score

I found no change of the realistic field's values, the generated grid, the tolerance or the meaning of "on target".

| change | verdict |
| --- | --- |
| A meter's net power is now that of the physics step that gave its voltage | Accepted, although it helps the controller. The contract needs one sample, so a real gateway must provide it too |
| A returning home's lapse is forced for 18 s instead of 12 | Accepted: a poll, its answer and an envelope each cross a 2 s link |
| A cell whose homes are all offline misses no deadline | Accepted. Events had that exemption, and the score still counts those homes |
| A polled class settles in at least the field's 15 s | Accepted. A shorter time would be a false assumption |
| The scorecard's 99% of an infeasible target applies to the ideal field | Accepted. A tenth of realistic devices never move, and that figure is still printed. The row now includes the steps |
| The recovery checker reads true leases, and the seeds keep negative limits | Stricter |
| A cap may belong to either of the last two dispatches | Accepted: it is still bounded by a committed target's validity |
| The audit skips load alone where a default box is inside every limit, and screens branches for exits from the change bound | As strict: both skip only results that are implied |
| Realistic seeds recover at 50% of the feasible power, or one charger's step | New, and weak: it shows only that control resumes. Ideal seeds keep 2% |

## The envelope contract

| change | verdict |
| --- | --- |
| The tests of credit, thresholds, ceilings, the fit cache and the backstop's control law were deleted | Accepted: those mechanisms are gone |
| Four of their properties had no successor: an unknown load, a load beyond the bound, and growth in another direction or cell beside a full row | **Restored** in `test_row_properties.py`. It also solves every bus's own worst vertex, which the audit's corners only sample |
| Under heavy load, export limits stayed at 95% | **Weaker:** only the device power stays. At 6 kW a home, limits average -1.2 kW |
| Self-supply returned within 12 s of a source step of -0.075 pu | **Weaker:** it does not return. A reading improves N only within the source's planned band |
| An aborted change named only removed homes as blocking | **Restored** |
| A low voltage cancelled a dispatched curtailment; a high reading among frozen ones stopped its cell | Accepted. Load alone is the reference, and a lone extreme reading is no reading |
| No device power in an overvoltage of load alone became 0.002 pu | Accepted: that is the contract |
| Relief settles within 0.045 pu of the limit (was 0.01 or 0.03) and at 1.08 pu or more (1.09); polled limits are 85% of direct ones in total (95% each); fairness gains 7% (10%) | Accepted as less service. No safety limit moved |
| The flaws' scenario curtails until the failover, at a limit of 1.08 pu | Accepted. It shows the true overvoltage without disabling anything |
| The lease model lost its weakenings of ceilings and nested horizons | Accepted. Residuals and lowered defaults have five new ones |
| A failover books 4% of an operator limit's loss to the network (was 2%); `offline-failover` allows an error of 1.2% (1%) | **Weaker:** these are limits of fault tests |
| Three estimator tests compare with the true change, not with a fixed baseline | Accepted: limits now grow during them, and the true change is what a report states |
| A study's transformer reaches 93% (95%), and `max-total` 85% (90%); an undervoltage behind a regulator leaves the import of 0.002 pu | Accepted as less service, and as the contract |
| Rules 7 and 9 require at least the held charge, instead of the same total | My acceptance was wrong for rule 9: a cell head that inherits nothing passed. **Restored** with an assertion on that head's charges |
| The mutant `fast-round-ignores-slow-charges` was removed; a blocked model change's timeout is 60 s (was 25) | **Weaker** |

## One dispatch loop

| change | verdict |
| --- | --- |
| `after-infeasible` let true power leave the range; staggered lapses could overshoot by 100 kW instead of 50; two tests had no upper bound on the shortfall | **Restored** by their author before they landed |
| `after-infeasible` allows a shortfall of 4.1 MW (was 1.5), and an error of 56% (50%) | The shortfall is pessimistic by design. The error is **weaker** |
| After lost acknowledgements, `expected_mw` assumes the earlier setpoints, and `overshoot_mw` is 0 | **Weaker:** 0.3.0 inferred the answer from telemetry. The range still covers both cases |
| One report of a shard's outage may miss by over 0.04 MW; `polled-homes-return` allows an error of 26% (was 20%), for an unknown cause | **Weaker:** both are limits of fault tests |
| `offline-failover` is scored from 48 s (was 44) | Accepted: the longest lease is in doubt until then |
| The tests of allowances, revisions and returning homes were deleted | Accepted. Two tests of true power replace them |
| One report of a stalled shard may miss, if true power is on target | Accepted: every range still covers the truth |
| `report_arithmetic` accepts a shortfall up to the range's end | Accepted, by design. The lower bound is as exact |
| `setpoints_fit_target` sums the frames in force once a correction has reached all shards | Accepted. It ignores 0.25 s, and replaces a bound of megawatts |

## Other tests

| change | verdict |
| --- | --- |
| History, meter data, importers, CSIP-AUS and the scheduler | As strict, or a refusal became a feature with its own test |
| A stated load bound withholds capacity instead of refusing the network | Accepted. `--keep-load-bound` keeps the refusal and its tests, and OpenDSS checks the newly accepted case |
| `max-total` on Melbourne reaches 80% of the linear program (was 90%), and `test_refinement.py` was deleted | **Weaker:** a study now has a cluster's margins. Its safety is still checked in other engines |
| The old optimiser's tests were deleted | Two properties still hold, and are **restored:** need before flexibility, and stability under a small change of demand |
| The hierarchy reaches 91% and 88% of the optimum (was 97% and 92%); a smaller load bound may give 1% less; a frozen cell's neighbours keep 92% (99%) | **Weaker,** as service |
| Calibration's random boxes were deleted | Accepted: that calibration now serves only defaults, whose every vertex is tested |
| A study that withholds capacity may add 0.002 pu to load alone | Accepted: that is the contract |
| No fixed seed reaches a refused model change | **Weaker** coverage |
| The `neighbours` scenario sets `minimum_headroom_fraction = 1` | Accepted, for the reason that `--no-reserve` exists |

## What the earlier reviews left weaker

| check | now |
| --- | --- |
| No check of negative limits; 30 kW of understated shortfall; `delivered_mw` in closed loop; a fraction of the corners behind a regulator; a whole exemption while a tap waits; skipped checks outside the verdict | Restored by the new audit |
| Credit's promise, and the corner that was narrowed at 1.106 pu | Gone with credit. The box has every corner |
| `test_measured_leases` at 65% | **Restored** to 85%. It falls to 89% after the activation |
| Shortfall and overshoot do not bound true power, and one false report does not fail a run | Accepted. A report is a prediction, and the summary now counts each such report |
| A derate's deadline is that of the slowest home; its floor includes stored defaults; published headroom is not compared across model versions | Accepted. Each is the documented promise, and held envelopes and stored defaults are checked against the ratings in AC |
| A corner that also diverges under load alone; CSIRO's and CIGRE's large loads | Accepted: no envelope can change either |
| Half of the seeds have no lease extension; three cases are scored after their leases' doubt | Accepted, for the reasons given there |
| The live check's `baseline_estimate`, `reports_continue`, `published_headroom`, absorption and import mutation | **Tightened** as proposed ([promise-check.md](promise-check.md#the-check-of-040)) |
| Its `lease_terms`, `feeder_ratings`, `zero_targets`, `net_export_estimate` and `shortfall_is_explicit` | Not tightened. Each tests the documented promise |

My own changes that let something pass: a branch that load alone overloads is compared [at equal
power](load-alone-audit.md#one-looser-rule), which a second reader accepted; and the live check's voltage rules, which follow the
new contract and have had no second reader.

## The weaker checks, tried again

A second reader put back each limit of 0.3.0 that is marked weaker above, and ran its test on e58cedf.

| limit of 0.3.0 | result | verdict |
| --- | --- | --- |
| `polled-homes-return` within 20%; a failover books 2% to the network; fairness gains 10%; a smaller load bound never gives less; relief with polled homes ends above 1.075 pu | pass | **Restored** |
| the hierarchy at 97% and 92% of the optimum | pass in the evening; 91.7% and 88.5% at noon | **Restored** for the evening. Accepted at noon as less service |
| `max-total` at 90% | three networks pass; 87.5% on `csiro-M`, 84.1% on Melbourne | **Restored** for the three. The others are accepted as less service |
| a frozen cell's neighbours keep 99% | 97.5% | Accepted as less service |
| polled limits are 95% of direct ones | 89.9% in total | Accepted as less service |
| relief settles within 0.01 or 0.03 pu, and above 1.09 pu | up to 0.042; 1.084 | Accepted: the rows now restore the reserve for a load step, which the backstop did not |
| an overloaded branch keeps 1,000 W of export default | 891 W | Accepted as less service |
| `offline-up` delivers at most 6 MW | 6.08 | Accepted: more of an infeasible target is no fault |
| the trace's change is within 5% of `true_mw` | 5.1% | Accepted: the baseline moves as limits grow. But nothing then tied `true_mw` to the trace. It is now within 1% of the difference from an undispatched run |
| self-supply returns within 12 s of a source step | the limit stays at -1,000 kW at a true 1.05 pu | **Rejected:** a wrong tap belongs in N |
| a stalled shard's reports are within 0.1 MW; an outage's within 0.04 MW | one is off by 0.38; one by 0.044 | **Rejected:** limits of fault tests |
| `offline-failover` within 1%; `after-infeasible` within 50% | 1.09%; it fails its shortfall first | **Rejected,** likewise |
| a blocked model change names only removed homes after 25 s | it names others too | Accepted: those hold leases of up to 48 s, and so do block it |
| telemetry shows whether unacknowledged setpoints arrived; the mutant `fast-round-ignores-slow-charges` | their code is gone | **Rejected** until each has a successor |

The trial was repeated on 9712ab6, after most of the release's fixes.

| limit of 0.3.0 | result | verdict |
| --- | --- | --- |
| self-supply returns; an outage's reports within 0.04 MW; the blocked change after 25 s; `csiro-M` at 90%; a study's transformer at 95% | pass | **Restored.** The mutant has a new test too |
| polled limits at 95% | 99.4% in total, but not at every home | **Restored** for the total |
| the hierarchy at noon; Melbourne; a frozen cell's neighbours | 94.7% and 90.9%; 84.1%; 98.5% | Still less service |
| a stalled shard's reports; `offline-failover`; `after-infeasible` | 0.32 MW; 1.15%; a shortfall of 4.34 MW | **Still rejected, and still weaker.** So is the estimate after lost acknowledgements |

## Seeds that pass because a check changed

Of seeds 8,000,000 to 8,004,199 on e58cedf, 13 had a voltage or rating finding. We added only the audit's changes to that
commit, one after another.

| looser check | did zero limits fail the old one? | findings that it removes |
| --- | --- | --- |
| c676f1c, volt-var response to load | yes | 4: 8000437, 8000693, 8001078, 8001948 |
| 0ef41b7, an overloaded feeder at a lower voltage | no | 0; its seed, 7201245, is from another range |
| c751e95, the lag of that response | yes, once the export has stopped | 1: 8003384 |
| 6e31819, the load before a model change | no | 1: 8001746 |
| fe4fda3, no relief from a disobedient home | yes | 0: no seed draws such a home |

The other 7 have no such finding on 92d8a25. Of the 49 seeds with a false report, cf8b8c3 alone clears 3: 8000594, 8000950 and
8002692. Of the 29 with polled homes that did not recover, **19a8dc7 alone clears 14.**

## Later changes

A second reader accepted 4fa6cf2, 3614f2d, 26d058c and the live check's baseline rule, and read these:

| commit | change | verdict |
| --- | --- | --- |
| 3f430d2 | an infeasible target's `delivered_mw` may understate by the growth of limits | Accepted, and **looser in that direction.** The old check compared two instants, between which the target is cleared again. In one run it allowed 3.2% and 3.7% more |
| c676f1c | volt-var response to load alone is in the audit's reference | Accepted: zero limits failed the old check. At a physics step, a response that export provokes still fails |
| 0ef41b7 | a feeder that load alone overloads may carry that load at a lower voltage | Accepted: the load's own current is its own effect, as for a cell's branch |
| | it scaled that load by the worst phase of each bus | **Tightened** to each home's own voltage. 10 W on a weak phase had excused 2% of import on the overloaded one |
| c751e95 | a volt-var response that outlasts its export is no violation | Accepted: zero limits cannot shorten it, and a lasting response still fails |
| | it took commanded absorption for that response too | **Tightened:** the controller chose that. The eight seeds still pass |
| 6e31819 | the load history survives a model change, and a new home had no load before it | Accepted: the rule names the load of that round's readings |
| e9dfc8f | new scorecard rows for overload and flat memory | Accepted. At our request they gained a goal on tracking after the load, and the share of skipped checks |
| cf8b8c3 | cells and shards that a dispatch never reached are outside `delivered_mw` | Accepted: a report must not count their old setpoints. Looser where those oppose the target, and stricter where they help. The range and the shortfall still face all homes |
| bc25c94 | clipped power is compared with the truth at the report, not with meters 2 s later | Accepted: the same 2%. The meters included a later correction |
| 8397e40 | a span lasts for the settle time beyond its setpoints' expiry | Accepted: the old case remains, with an earlier expiry |
| ad60a53 | a home whose disconnection is confirmed also stops in the simulator | Accepted: the old test confirmed something false |
| 8fb13a3 | a cell's weight is tested on planned limits | Accepted: the same property, at the output |
| 3388424 | the policies' closed forms are 4.8% higher, within 300 W instead of 1,000 | Accepted only with a check in AC. The forms are at up to 1.101 pu, and their tolerance admits 1.104 |
| 19a8dc7 | recovery is judged by the power that caps can reach | Accepted, and **looser.** No cap starts an idle charger, or reaches a home before its poll. The score's feasible power is unchanged |
| 16ea82b | a gateway's `mean_age_ms` covers direct homes only | Accepted, although it helps the controller. It is a change of the protocol, so real gateways must follow |
| 73558d0, 1cd51a5 | the live check records a timeout and continues; a reading's age counts from its token | Accepted: the same limits |
| a6826e4 | three mutations of the live record are larger | Accepted: they were vacuous in some runs, and no check changed |
| 11f9ccd | after a fleet's restart, true power moved toward `expected_mw` by up to `fallback_mw` | **Rejected:** the report supplied its own truth |
| cf7fa30 | such reports are not compared for 300 s instead | Accepted, as **less coverage:** the restarted fleet does not know those lapses |
| 5ec7f9d | the live box passes if it holds under any recent volt-var response | Accepted, and **looser:** the audit does not know which response the readings saw |
| 2d16d7f | the simulator solves the network when its model changes | Accepted: meters had read a solution of other loads |

These had no second reader: 92bbb73, 29367c9, 70c93dd, the 900 readers of the overload benchmark, and the following. Since
joint plans, the seeds caught the flaw of nominal neighbours in 0 of 12. A spare budget's allowance covered the neighbours, so
the flaw now requests none. That gives 2 of the first 12 and 6 of 24. The test takes 3 of 24, where it took 3 of 12: **weaker.**
