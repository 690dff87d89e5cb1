# A changed connection point counted a device twice, or blocked another

**Found by** an independent test of a CSIP-AUS aggregator. After a device changed its connection point, both homes were online with its
reading for two polls. A device that had been refused a mistyped home blocked the device of the corrected row.

**Causes.** The old home's contact and reading expired only by time. Only a refusal by the client table made a device evictable.

**Fix.** The move ends both at once. A refusal for a home that is in no register counts too.

**Cost.** None. The old home's lease stays charged until it ends.

**Tests.** `test_home_that_its_device_has_left_is_offline`, `test_device_that_named_an_unknown_home_does_not_block_the_corrected_row`.
