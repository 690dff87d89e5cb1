# The device of an aggregator's deleted row was still served

**Found by** an independent test of CSIP-AUS clients. One row of an aggregator was replaced by another home. The old `EndDevice`
got 200, with a default of no generation and an altered control. The new home's registration got 403.

**Cause.** Access was checked per client. A device without a valid home was served as one that has yet to name its home, and
counted against the client's number of rows.

**Fix.** Such a device gets 403, except to delete it or move it to a permitted home. An aggregator's lists omit it, it is not
counted, and its LFDI can be registered again. Its registration stays, so restoring the row restores it.

**Cost.** The device keeps its stored default, which stays charged, instead of being turned off. So does a wholly revoked client.

**Tests.** `test_device_of_a_deleted_row_*`.
