# A new head took slow links for slow devices

Found by seeds 8707244, 8707691, 8708514, 8708740 and 8708851. The plant stayed off target after every fault had ended.

**Cause.** A failover lost the fact that the homes had answered promptly. At the first late answers, the new head gave instant devices a
slow and weak response, which a constant command never corrects.

**Fix.** A head logs its tracking state as soon as answers are late. It logs the first prompt answers too, as an `OpenLoop`, and each later
`AcceptedShares` repeats that in the optional `has_prompt_answers`.

**Failed attempts.** Taking any logged dispatch without a tracking state for prompt answers: an independent test showed that an
unanswered dispatch then made slow devices instant, with -2.99 MW reported for a true -0.54. Requiring two dispatches left 8708514, whose
failover follows the first.

**Open.** 8708740 passed with this fix, and ends off target again since later changes to the envelopes. Its new cause is not traced.

**Test.** `test_new_head_does_not_take_slow_links_for_slow_devices`,
`test_unanswered_dispatch_does_not_show_a_new_head_that_devices_are_instant`.

**Cost.** Not measured separately.
