# A fast desk disabled feedback

Found by an independent test of the core. With a target every 3 s and a fifth of the devices not moving, every report gave -8.00 MW for a
true -6.42, and no device was listed.

**Cause.** A head starts to learn when readings contradict the answers of their dispatch. It compared only the active dispatch's reading,
and a gateway sends that after 3.6 s, or when the next dispatch is already active.

**Fix.** The head keeps the previous dispatch's answers, and compares its reading with those.

**Cost.** One array of 4 bytes a home per dispatch, while the field is exact.

**Test.** `test_gain_error_is_detected_when_each_target_precedes_its_predecessors_reading`.

**Caused by the fix,** and found by the live promise check: two readings 0.5 s apart, just after a model change, both missed by 0.17 MW.
That started feedback on instant devices, which then overshot a target of -50 MW by 7. A mismatch must now last for three quarters of a
dispatch interval (`test_brief_mismatch_starts_no_feedback_although_it_spans_several_targets`).
