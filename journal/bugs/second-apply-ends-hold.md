# A second `model apply` activated a held change

**Found by** an independent test of operations, on real processes.

**Cause.** A request for the open change's model replaced its options, or restarted it, so the default activation ended the hold. And
`model apply` of the active tables exited with 0 beside an open change, because it never read that change.

**Fix.** The request gets 409 in every stage. Only `confirm` and `--already-switched` end a hold, because both say that the network has
been switched. An `apply` without a difference fails while a change to another model is open.

**Tests.** `test_request_without_a_hold_does_not_end_a_hold`, `test_apply_without_a_difference_fails_if_another_model_is_pending`.
`test_request_with_other_options_does_not_restart_a_prepared_change` expected the bug. It now expects the 409, and confirms.

**Cost.** None.
