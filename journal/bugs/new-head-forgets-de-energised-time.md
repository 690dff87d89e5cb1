# A new head energised inverters after 10 s

**Found by** the design review, while it traced a seed of a model change.

**Symptom.** After a failover or an activation, a de-energised inverter returned after 10 s of safe samples, instead of the documented 60 s.

**Cause.** Only the head's memory had the time at which each home was de-energised.

**Fix.** A head that inherits leases starts the 60 s again for each de-energised home that no emergency stop covers.
The first form held those too, so a lifted stop took over 30 s to end after a restart, which an existing test of stops caught.

**Cost.** Such a home returns up to 60 s later after a change of head.

**Test.** `test_new_head_keeps_inverters_de_energised_for_their_minimum_time` in `tests/control/cell/leasing/test_volt_var.py`.
