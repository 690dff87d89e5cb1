# An audit that the controller cannot bend

## Problem

The audit of 0.3.0 passed a run at 1.124 pu. Its reference kept the solar that covers a home's own load, so it blamed
that voltage on load. Its 48 corners read the controller's thresholds, credit and `export_stop_fraction`, so each
assumption of the controller was also one of the audit. One appliance above the load bound excused its whole cell.

[The rules](../docs/audit.md#voltages-and-ratings) now compare with the voltage under no device power, and take only
bands and bounds from the scenario. The package went from 5261 to 4837 lines.

## Before and after

Both columns have the controller of 208175d, in virtual time. Counts are voltage violations.

| case | before | after |
| --- | --- | --- |
| `smr8` with 80% solar and 0.8 kW loads; the cluster stops | exit 0 at 1.1245 pu | exit 1: 501. Load alone is 1.081 there. The box of the defaults fails too |
| the same with 70% polled homes, and no stop | exit 0 | exit 1: 397, with an excursion of the whole 100 s |
| ENWL 3-1 for 10 calm minutes | 0 | 26: the live box reaches 1.103 pu, and 1.146 with the change bound |
| three-phase `town`, uneven sizes, seed 11 | 0 | 0: the box reaches 1.095 pu. The coincidence, 1.125, is printed |
| ENWL 3-1: a phase reboots as an 11.9 kW load starts | 0.938 pu, blamed on load | 6.8 s from 60.1 s, blamed on devices (load alone: 0.963). It is too short and shallow for a violation; the box has 4 |
| ENWL 3-1: three load pulses of 15 s | no exit from the change bound | 3 exits |
| three-phase `town` at 19:00 | exit 1: 4, at 0.936 pu | exit 0. Load alone is at 0.9346, so the old audit was wrong |
| ENWL 1-1 with volt-var | 3, at a corner of 1.1016 pu | 1, at 1.1007 pu and another time. The old three do not occur at the true load and source |
| ENWL 3-1: one load ends as another starts | 1, at 1.1013 pu | that half second is listed and allowed; the box has 25 |
| `failover --flaw forget-leases` | 1,098 (live) | 4, with 25 overloads and 1,239 headroom violations; none without the flaw |
| `neighbours --flaw nominal-neighbours` | 171,642 (live) | 19,128, because an excursion now counts once |
| `nominal-neighbours` in seeds 0 to 11 | caught in 12 | **caught in 3** |

The last three rows were measured after defaults could be negative. The small `cloud-edge` still misses 2 of 3 deadlines with
its flaw, and none without.

The findings on ENWL 3-1 are true. With each home's lower end raised from zero to its self-supply, which that controller
counts on, the 26 become 0 and the box ends at 1.099 pu.

The new live box is **less sensitive to a wrong limit that devices cannot use.** It ends at ratings and clear-sky power,
and has the true load and source, where the old corners had whole limits, the change bound and the edge of the source's
band. That follows from the promise, but fault seeds need grids on which real power reaches the limits. For the same
reason, ratings are no longer checked with the change bound on top of the box.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| Which readings did a round use? | Any since three renewals before its token. A bus fails only under all of them | Asking the controller. All of the last 48 s, which would pass stale readings. The price: a source step 9 s before a failover excused the double grant, so that test's failover moved to 17 s |
| When may devices add 0.002 pu? | Always, on top of load alone | Only where load alone is outside. No meter can tell on which side of the limit it is, so that rule has a step that no controller can follow |
| Load beyond the change bound | Remove the excess below each branch, and solve again | Excusing the cell, or scaling its whole load, which hid the devices' part in 0.938 pu |
| The last 48 s of load | An undo log of changes | 96 copies, at over 1 kB a home. Replaying the simulator's load function, which is not independent |
| 48 s, where only polled homes can help | A poll and a ramp | 48 s, which would fail what the rule for relievable time allows |
| What could relieve? | Device power moved toward zero | Any power inside the ratings. An envelope cannot make a battery discharge |
| Self-supply in the defaults | Four uniform loads, for the upper limit | The planning corners alone: their exporters have no load, so they never see it |
| Corners | 8 scalar power flows from the previous round's solution. A feeder near a limit is then solved precisely | The 16-lane screen of [corner-screen.md](corner-screen.md): 845 lines and a second copy of the sweep, for corners that are gone |

## Mistakes

- The first timer added the gap between two parts of an oscillation to its duration. A test at the exact threshold found it.
- Checking all defaults before the first rounds skipped 7% of Ruvela's worst cases, even in virtual time. Each round now
  checks one feeder, and the end of the run checks the rest. None is skipped.

## Cost

Thread time in the field-side audit, in ns per home and second: the realistic field, one shard, 60 s of virtual time. Old
and new alternated on a busy machine.

| grid | before | after |
| --- | --- | --- |
| balanced, 100,000 homes, noon | 65, 55, 51 | 66, 66, 62 |
| three-phase, 40,000 homes, noon | 584, 569, 525 | 304, 241, 262 |
| the same at 19:00 | 3,150, 3,372, 2,527 | 211, 265, 200 |

The goal of 40% is met only in the evening. On the balanced grid, the lease checks take 24 ns, the corners 12, and the new
load history with its exit count 8. With three phases the corners take 150 to 200. Skipping the feeders in which no limit
grew, and fusing the lease passes, have not been tried.

## Reports

A report could understate its shortfall by up to 30 kW wherever homes were out of control. That allowance is gone.
`delivered_mw` is now compared with the true change of the homes within reach, in closed loop too. Of 82 seeds from 100,
two then failed: 107 on an understated shortfall, and 130 on its range, a rule that did not change. None failed on
`delivered_mw`.

Overstated shortfalls, overshoots and inaccurate runs of under 30 s are figures, and no violations. A pessimistic shortfall
is what P4 asks for, and no report can foresee a reboot. Without the figures, though, reporting the whole target as
shortfall would cost nothing.

## Stricter rules after the second reading

[changed-checks-0.4.0.md](changed-checks-0.4.0.md) has the verdict on each choice above. Three rules changed.

| rule | before | after |
| --- | --- | --- |
| Corners group homes by the feeder's phase. Every single-phase cell calls its own phase A, so they were never split | a feeder of centre-tapped transformers had a live box of 1.018 to 1.029 pu, and a coincidence of 1.006 to 1.034 | 1.009 to 1.039, and 0.993 to 1.049. Grids without phase shifts are unaffected |
| The emergency band has no allowance for wrong records or a pending tap | a scripted step to just below 0.90 pu passed | it fails. The scorecard's `wrong-records` has 9 violations under both rules |
| A default that grows is copied for its check | one that fell before its feeder's turn was never checked over the planning bounds | it fails. Seeds 0 to 11 of both draws have no finding of it |

## One looser rule

This rule was [later removed](bugs/audit-loosened.md).

At 18:30, `cre21` and `smr8` had 36 overload findings, all on branches that load alone overloads, such as 130.2% against
129.0%. No device added power through them. Import elsewhere lowered the voltage, so the same load drew more current. Only
stopping the whole feeder avoids that, and one overloaded transformer must not take other cells' capacity.

So such a branch of a cell is now compared at equal apparent power. 20 W of device power through it still fail, and so does
import that takes a nearly full branch beyond its rating by lowering its voltage. The feeder's own branches are unchanged.

## A divergence that depended on the previous case

Seeds 7015272 and 7015294 reported that the stored defaults do not converge, in a corner with no device power at about
0.5 pu. That solution started from another case's voltages, and load alone then converged from a flat start. A case that
diverges is now solved once more from a flat start. Both findings are gone, and the test of a true collapse still fails its run.

## Acceptance

At 684b3b3, which has this audit and precedes the new contract, `self-supply-stop` exits with 1 in virtual time. On 798ac10,
a live minute with `--baselines` exits with 0 on both networks:

| solar curtailed, and highest voltage | cellvpp | no control | fixed 1.5 kW |
| --- | --- | --- | --- |
| Melbourne | 31.4%, 1.065 pu | 0%, 1.128 pu | 64.5%, 1.085 pu |
| three-phase `town` | 36.3%, 1.081 pu | 0%, 1.245 pu | 59.9%, 1.105 pu |

Melbourne missed its target of zero in 11 of 15 intervals.

## Absorption that no inverter provides

An inverter that ignores its limit ignores its commanded absorption too. The corners gave it that absorption all the same.

| check | before | after |
| --- | --- | --- |
| the live box | the power above the envelope absorbed, which hid a neighbour's excess. `wrong-records` on 9,000 homes had a box of 1.104 pu | only power inside the limit absorbs: 1.107 pu, and still no violation |
| relief | a disobedient home alone at 1.108 pu was a violation, since its own absorption "could have relieved" it | no relief, and no violation |

The second is looser, and was wrong: zero limits failed it. The allowance for a pending tap had tests of the live box and of the
30 s rule. A step of 0.011 pu now has one too. We tightened none of the other [choices](#choices), since each has its reason.
