# A deposed head listed reports without the newest

**Found by** an independent test of the API. For up to 2 s after its successor had acknowledged a target, a head that was cut
off answered `/v1/dispatches` and the CSV export with 200 and without that report.

**Cause.** The head confirmed its leadership only before it denied a `request_id`. A last page also denies that more follow.

**Fix.** Every page waits for the read barrier, as does `/v1/model`, from which a backup takes its model.
Only a report that was found by its id is returned at once.

**Cost.** One round trip to a quorum for each page, and for each poll of a stream. A head without a quorum lists nothing.

**Test.** `test_deposed_head_does_not_deny_what_its_successor_has`.
