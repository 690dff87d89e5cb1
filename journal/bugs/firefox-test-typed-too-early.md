# A Firefox test typed into a field that was still hidden

**Found by** CI, in one of five runs of the suite: `test_firefox_sets_a_reserve_with_a_limited_token` failed with `ElementNotInteractableException`.

**Cause.** The console shows the schedule when its query returns, and the reserve's field when the first status has named the token's permissions. The test waited for the former only.
Marionette, unlike Playwright, does not wait for an element.

**Fix.** Each click and key press of the three Firefox tests that follows a request is repeated until its element is rendered. The assertions and the product are unchanged.
