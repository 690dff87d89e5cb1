# A backward step of the browser's clock hides stale data

**Found by** a review of library use, and then shown in Chromium: after a step of one hour, figures without an answer were not marked.
A target's expiry was measured on the same clock.

**Cause.** Ages and deadlines used `Date.now()`.

**Fix.** `clock.js` follows the wall clock and bridges its backward steps. `performance.now()` alone was rejected: it can stop while the
computer sleeps, which would hide a suspension.

**Cost.** None: without a step, the clock equals `Date.now()`.

**Test:** `test_target_expires_and_data_is_stale_after_a_backward_clock_step`.

**Incomplete at first.** An independent test stepped the clock between two loads of the page. The saved expiry was then an hour ahead, and an
expired target was posted again after an outage. The saved state now has its own wall time, so the next load detects the step and keeps
the remaining duration. A step shorter than the reload itself goes undetected, and extends the expiry by no more than that.
`test_target_expires_after_a_backward_clock_step_between_two_loads` shows it.
