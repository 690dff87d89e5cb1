# Recurring zero targets hide a gain error

**Found by** an independent test of 22063992, which made it worse. With 15% unresponsive devices and targets of -1.2, -1.2, -1.2 and 0 MW,
one a second, 36 of 36 ranges missed the true change. Its parent missed none, but did miss with a zero every other 4 s.

**Cause.** The reading of a zero or small target matches whatever the devices' gain is. Such a reading ended a mismatch in `FieldDetector`,
and also ended feedback in `Tracker`.

**Fix.** A mismatch keeps its relative error, for each gateway and direction. Only a matching reading that is large enough to have shown
that error removes it. Feedback ends only once no lasting mismatch remains.

**Failed attempt.** Changing the detector alone started feedback, and the next small target ended it.

**Caused by the fix,** and found by the live promise check: after a model change, limits moved for 4 s, and three readings missed between
matching ones. That started feedback on instant devices, which passed a target of -50 MW by 0.16. A mismatch that a match has
interrupted must now last 11 s (`test_passing_offset_between_matching_readings_starts_no_feedback`). So between zero targets, a gain
error is detected after 11 to 16 s. **That is open:** three reports miss the true change, against two with a steady target
(`test_report_allows_for_unresponsive_devices_between_zero_targets`, an expected failure).

**Cost.** After a false alarm, a shard reads its meters every second until a target of similar size and direction refutes the alarm,
instead of until any matching reading. A new head does not inherit the mismatch, and needs two readings to find it again.

**Tests,** in `tests/control/cell/tracking/test_closed_loop.py`: `test_gain_error_is_detected_between_recurring_zero_targets`,
`test_gain_error_is_detected_if_every_other_target_is_too_small_to_show_it` and
`test_feedback_ends_only_on_a_change_that_is_large_enough_to_show_the_gain_error`.
