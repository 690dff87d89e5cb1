# CSIP-AUS clients that changed to shared reading mRIDs got 403

**Found by** reading the rule that conformance procedure S-ALL-05 needs: a usage point may not redefine a reading under another
device's mRID. After a client update from unique to shared mRIDs, every installation but the first was refused.

**Fix.** An mRID is a device's own only if no second device uses it, and that device declared the reading with it from the start.
Samples are stored by device, so sharing exposes nothing.

If exactly one new installation has the shared mRIDs, the update is the very request that the procedure sends. It gets 403 once, and
[its retry succeeds](../csip-aus-evidence.md).

**Tests.** `test_every_client_may_change_to_shared_reading_mrids`, `test_client_may_change_to_the_reading_mrids_of_new_installations`.

**Cost.** Not measured separately.
