# A revoked device is served again once another client has registered its home

**Found by** an independent test of CSIP-AUS access.

**How it showed.** A home's row moved to another aggregator, which registered it. The first aggregator registered its device again,
and `dderc` answered 200 with limits of 0 W instead of 403.

**Cause.** `Registry.set_home` deletes the previous owner's registration, which is the only record of the revocation.

**Status.** Open, so there is no cost.

**Test.** `test_device_stays_revoked_after_another_client_registers_its_home`, an expected failure.
