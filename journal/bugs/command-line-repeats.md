# The command line repeated requests, and misreported some outcomes

**Found by** an independent test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| During a token rotation, one node's failure made `limit set` send its `PUT` again, which undid another operator's limit. A hold of 30 s lasted 52. | A 401 at any point ran the whole command again with the previous token. | The session tries the previous tokens for the one request that got 401, which has had no effect. |
| A `dispatch --hold-s 10` that was paused for 30 s posted twice more, and replaced a stop. | The end was compared with the planned time of the next post, on a clock that stops during a suspend. | It is compared with the lease clock just before each post. |
| `limit set` exited with 0 for another client's limit of the same name, and with 2 ("nothing changed") if its limit was lifted while it waited. | It polled by name. | It compares the terms, and exits with 1. |
| `?until=20270110` gave an empty 200. | Lax conversion read it as Unix seconds. | Times are converted strictly, so it gets 422. |

**Cost.** One more round trip per request to a node that has only the previous token. Unix seconds, which were never documented,
are refused.

**Test.** `tests/cli/test_repeats.py`.
