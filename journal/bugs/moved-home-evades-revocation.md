# A revoked device was served again once another client had registered its home

**Found by** an independent test of CSIP-AUS access.

**How it showed.** A home's row moved to another aggregator, which registered it. The first aggregator registered its device again,
and `dderc` answered 200 with limits of 0 W instead of 403.

**Cause.** `Registry.set_home` deleted the previous owner's registration, which was the only record of the revocation.

**Fix.** An aggregator's device stays stored without its home and usage points, and stays revoked until it names a permitted home.

**Cost.** One small record for each such device, until its aggregator deletes it.

**Tests.** `test_device_stays_revoked_after_another_client_registers_its_home`,
`test_revocation_survives_a_restart_and_ends_with_a_permitted_home`.
