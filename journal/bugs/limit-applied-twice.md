# One `PUT` of a limit applied twice

**Found by** an independent test of the API. A limit committed, but its reply was lost. Another operator replaced it with 0 MW.
The first limit then returned, and both operators had 200.

**Cause.** The router resends a call every 0.5 s. The head rightly refused the second copy, and the router passed that on as
the outcome of the whole request. The route took the conflict to mean "no effect", read the new version and sent it again.
Derates, disconnections and model changes could get the same false refusal.

**Fix.** Copies are numbered. The router returns a refusal of a write only once every copy is refused, and otherwise
`outcome_unknown`. That needs no replicated state, so it holds through failovers and snapshots.

Related ways for a delayed request to undo a newer one, or to be misreported, were closed:

- Setting a limit to its present terms left the version unchanged. The table now records such a repeat.
- A stalled node read the version only when it resumed, after its client had timed out. The Python client and the
  console now send the version that they read. For other clients, the node does not start a command whose connection has closed.
- An outdated `rating_version` got 200 if its factor was in force. Only a repeat of the newest derate does now.
- A drain that applied and was then reversed got 409, which `cellvpp drain` retries. It is now `outcome_unknown`.
- A drain at a cut-off node took effect after a later `--undo` elsewhere, which had changed nothing. A flag's counter now also
  rises with the wall clock. This order is only as good as the nodes' clocks, because a drain must need no quorum.
- A new cell head took every home for offline until its first poll, so a resent disconnection passed. It now waits for the poll.

**Cost.** A refusal after a lost copy takes 3.5 s and becomes `outcome_unknown`. The client makes one more read for a limit.
`LimitTable` has one more optional field.

**Tests.** `tests/control/test_outcomes.py`, `tests/api/test_commands.py`.
