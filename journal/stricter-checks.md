# Stricter checks for the redesign

**Problem.** Several checks passed on wrong answers, and none reached blocks, de-energising or the clock floors of the counters.

| check | how we knew | now |
| --- | --- | --- |
| overshoot | After a restart of devices, 38 reports had `overshoot_mw` 0 at up to twice the target. The range held the truth, so the audit passed | Over 16 s of it is a violation. That run failed with 20 in a row, and 60 seeds that had passed still did |
| baseline | A cut of 3 of 25 cells removed 8 MW of the baseline, and no figure showed it | `baseline_fall_mw` was 7.95 there, and 0.16 in a run without a cut |
| feasible power | It follows the envelopes, so withholding power makes a target infeasible | `delivered_fraction` and `checks.acceptance` count every interval. The seeds' recovery check still uses feasible power |
| expected failures | 19 were not strict. After the first changes 12 of 28 cases passed, mostly because their timing had moved | All are strict. Where one case is a matter of timing, one test runs several |
| counters | Virtual time was in 2000, where the floors are ignored | Every seed but the basic ones has a current clock |
| blocks | No seed had one. The first draws sent no terms either, which a coverage counter showed | A third have one, with polled batteries. 58 of 68 such seeds with polled homes sent terms |
| curves, live | The check froze the measured var, and ignored it for the lower limit. It failed 12 of 936 corners of a three-phase town, at up to 1.1038 pu | It settles the curves on both sides, and all 1,872 corners hold. It does not model de-energised inverters: that town had none |

**The overshoot rule.** Two other forms were rejected by argument. Counting it as an inaccurate report would fail any cut in which homes reboot, which
[no message shows](equal-messages.md). A longer limit for every cause would too, because a cloud over cut cells can last for hours. So the rule excuses exactly the
error in the estimate of cut-off homes. A pair of histories covers that part.
Its first margin failed a realistic seed of 10 homes for a steady 350 W, which is within one inverter's error in its available power. Below 350 homes the margin now grows with the root of their number.

**The baseline's fall** is the lesser of two falls: the baseline's own, and that of the baseline minus sun, load and charging. The first alone counts a cloud. The second
alone counts sunshine that returns to homes at their limits.

**One check got easier.** The seeds counted charging below 6 A as feasible. With import limits of 1,036 W and less, one seed asked for 1,476 W that no controller could deliver.

**Not gated.** `checks.acceptance` first required that no overshoot stay unreported for over 16 s after a reboot. That is impossible while the homes are offline, for up to 100 s there.
