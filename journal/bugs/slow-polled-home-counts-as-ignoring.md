# Slow polled homes counted as ignoring their block

**Found by** seed 92300060 with resources: a final range of -10 to 7 kW for a true -13.

**Cause.** The sun returned, and a block's limit began to bind. Polls were 8 s apart and devices may need 15 s, so the next readings were still above the limit.
Those homes got a gain of 0, which also removes their range.

**Fix.** A reading shows that a home ignores its terms only once consecutive readings have asked for a change for `settle_s`. With polls of 17 s or more, the first still does.

**A second cause.** The envelopes then fell below the block's limit. A home's baseline keeps the old limit until its devices settle, but the range followed the new one
exponentially, from the first round. After the first fix, the estimate's range ended at -5 kW for a true -12. It now keeps the old limit for `settle_s` after the fetch, and no longer.

**Tests.** `test_home_ignores_its_terms_only_once_its_devices_could_have_settled`, `test_each_lower_limit_takes_effect_one_settling_time_after_its_fetch`.
