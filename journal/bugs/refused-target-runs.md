# A target that got 409 was dispatched later

**Found by** two independent tests: of the API, and of a record of clients' requests. A renewal with an outdated `seen_sequence`
got 409. Its desk posted a stop, and then a delayed copy of the renewal was dispatched.

**Cause.** The conflict compared only the newest report, so it ended once that was the desk's own.

**Fix.** Every conflict of a target is now permanent, so it also holds for copies that a client hedges to other nodes.
`seen_sequence` is compared with the newest report of any other client, which the state and its snapshot keep. A `request_id`
conflicts only with a committed plan, not with a queued target that may never run. Remembering refused ids was rejected: it
needs a log entry for each refusal, and a bound on the delay of a copy.

**Cost.** A client must raise `seen_sequence` past another client's dispatch even after it has replaced that dispatch. A reused
`request_id` can wait 0.5 s for its 409. The snapshot has one more optional field.

**Tests.** `test_refused_renewal_stays_refused_after_its_client_posts_and_after_a_failover`,
`test_request_id_conflicts_only_with_a_target_that_is_dispatched`.
