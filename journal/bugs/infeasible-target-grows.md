# An infeasible target took more power after its report

Found by CI. In 6 of 17 live runs the true power was more than 2% above `delivered_mw`, and the test had been loosened to allow it.

**Cause.** The dispatcher clears a target again every second, so an infeasible one took all capacity that appeared after its final report.

**Fix.** If the target exceeds the capacity at its report, and every cell is available, corrections add at most 1.5% to its shares. A report
that lists unavailable cells has their return in its range, and sets no bound. The loosened test has its bound of 2% again. A test that required the
old behaviour, with 1.5 times the reported power, now requires that power of the next target.

**Cost.** An infeasible target takes new capacity up to one interval later.

**Test.** `test_infeasible_target_takes_new_capacity_only_with_its_next_report`.
