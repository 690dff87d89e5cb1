# A change of `dispatch_interval_s` changed the length of open intervals

**Found by** the design review, and then by a seed that draws that key. A final range was -10.4 to -5.5 kW for a true -3.0 to 2.2.

**Cause.** A new head measured the intervals that it inherited with its own model's length.

**Fix.** Each [membership](../memberships.md) logs its model's length and the first sequence of its head, so a report has the length of the model that planned it.

**Test.** `test_inherited_interval_keeps_its_length_after_a_change_of_the_dispatch_interval`.
