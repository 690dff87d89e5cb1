# A stopped cell head logged a history sample, and ended its node

**Found by** seed 17000565, with `SafetyError: node 0 does not lead group 2`.

**Cause.** A model change stops a head, and cancels its timers, while its node still leads. A confirmation of leadership then reached the stopped head's
history recorder, which started a new timer. That fired 8 s later, when the node no longer led, and tried to commit an entry.

**Fix.** A stopped head still publishes the sample, but starts no timer and logs nothing. The other users of `confirm_leadership` only answer a request or report a loss.

**Cost.** None: the next head sees such a sample as one whose head died before it was logged.

**Test:** `test_sample_that_is_confirmed_after_its_head_stopped_is_not_logged`.
