# A served default counts as stored

**Found by** a review of the control rules. A CSIP-AUS default counts as stored once it is served. If that response is lost, the
home keeps its old one until its next poll.

**Cause,** as its test states it: a default counts as stored as soon as the gateway has served it.

**Open.** No fix has landed, so there is no cost.

**Expected failure:** `test_default_is_not_acknowledged_if_its_response_is_lost`.
