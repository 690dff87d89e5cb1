# The console posted an expired target, also under another token

**Found by** an independent test of the console. A held target came back 100 s after it expired in an outage, a post
made offline was applied 44 s later, and a target was renewed under the next person's token. After a link with the
`read` token, neither Stop nor Sign out was possible.

**Cause.** The renewal limited the time since its last attempt, not since its last success, and knew nothing of the
token.

**Fix.** Only a successful post extends a target's expiry, and no renewal starts after it. A refused or changed token
ends every command, open confirmation and hedged copy. While a target is renewed, a link with another token is declined,
as Sign out is.

**Cost.** After two failed renewals in a row, the operator must post again.

**Test.** `test_target_that_expired_in_an_outage_is_not_posted_again`, `test_target_is_not_posted_under_the_next_token`
and `test_link_with_another_token_waits_for_the_stop`.
