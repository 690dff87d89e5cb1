# A revoked device that registered again was served, and blocked its replacement

**Found by** an independent test of the CSIP-AUS gateway. An aggregator registered a device that its list lacked. The device was then
listed, its stored default was replaced by 0 W, and the registration for the new row got 403.

**Cause.** `Registry.add_device` replaced the revoked device by one without a home, which is not revoked and counts against the rows.

**Fix.** The registration is kept, and stays revoked until it names a permitted home. The same state also follows a `DELETE`, or the
move of the home to another client. So a device without a home whose connection point was refused is deleted when its row is needed.

**Cost.** None in capacity. The refusal is not stored, so after a restart it counts from the device's next `PUT`. A device that its
client has deleted and registered again gets the 0 W default of any device without a home.

**Tests.** `test_device_of_a_deleted_row_stays_revoked_when_it_registers_again`, `test_device_whose_home_was_refused_does_not_block_the_new_home`.
