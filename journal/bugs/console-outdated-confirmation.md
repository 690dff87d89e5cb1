# A confirmation replaced what it had not shown

**Found by** an independent test of the console. "Post anyway", "Confirm limit" and "Confirm lift" replaced a target or
a zero limit that another client had set while the question was open. "Set a limit" on feeder 4 showed an earlier edit
for feeder 7.

**Cause.** A first post had no `seen_sequence`, and a limit's version was read after the confirmation. The form of a
link was cached with its view.

**Fix.** Each command carries the sequence or version that its question was based on. After a conflict the console asks
again, and names the existing limit's terms. Renewals of the client that the question named need no new one. A link's
form is not cached.

**Cost.** A post can take three attempts, and is refused if other clients overtake all three.

**Test.** `test_post_asks_again_if_another_client_has_taken_control`,
`test_limit_that_changed_under_a_confirmation_is_shown_again` and
`test_link_to_the_limit_form_replaces_an_earlier_edit`.
