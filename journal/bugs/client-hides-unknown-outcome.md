# The Python client reported an applied command as having had no effect

**Found by** an independent test of the API. A node was killed after it had lifted a limit. The client raised `unavailable`.

**Cause.** aiohttp repeats a `PUT` or `DELETE` once when the connection closes. The repeat failed to connect, which looks as if
nothing was sent. A model change had a similar fault: the client took one node's 409 as final while another attempt was open.

**Fix.** A client middleware replaces the two errors that aiohttp retries, for every method but `GET`. Only a target's conflict,
which is permanent, ends a hedged request while another attempt may apply.

**Cost.** None measured. A command on a connection that has just closed gets `outcome_unknown` instead of a silent repeat.

**Tests.** `test_command_whose_connection_breaks_is_not_repeated`,
`test_conflict_of_a_model_change_is_not_final_while_another_attempt_can_apply`.
