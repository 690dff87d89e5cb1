# Reports of an absolute target miss their range as an overload ends

**Found by** an independent test on starved cores: net export passed its target by up to 0.46 MW, outside the range, for three reports.

**Reproduced** on 600 virtual homes at eight times the nodes' capacity, with a target of 1.5 MW. The audit finds 4 to 6 inaccurate reports for each of
four end times. In one report, net export is 1.64 MW for a range of 1.27 to 1.55, with `overshoot_mw` = 0. In the others, net export is inside the range,
and only its division into baseline and change is wrong.

**Cause,** not traced in the code. Probably, leases and limits return within a report's interval and raise the baseline, which the range omits. One report
of a new cluster without overload, whose limits still grow, misses in the same way.

**Open.** No fix was tried. **Test:** `test_reports_of_an_absolute_target_are_accurate_after_an_overload`, an expected failure.

**Cost.** None, because no fix is in the product.
