# A duplicated tab took over a target, and a reload lost the renewal setting

**Found by** an independent test of the console. The copy of a tab posted unasked, the original yielded, and closing the
copy let the target lapse. A cleared "Renew every 4 s" was ticked after a reload, with nothing renewed.

**Cause.** The renewal was always in the session storage, which a duplicate copies. The setting was not stored.

**Fix.** The renewal is stored on `pagehide`, removed on load, and resumed only by a reload. The setting is stored.

**Cost.** A tab that crashes does not resume its target.

**Test.** `test_copy_of_a_tab_does_not_take_over_its_target` and `test_cleared_renewal_stays_clear_through_a_reload`.
