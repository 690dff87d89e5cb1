# An upward dispatch lowers its own baseline

**Found by** the independent test of a user's work. A block of +4 MW settled 4.0 while the net export rose by 2.4.

**Cause.** The baseline was each device's preferred power at its dispatched energy. A full battery that had been discharged preferred to charge, so not
charging counted as delivery, without end. The audit's truth had the same definition. Against an undispatched twin, full batteries delivered 35% of
what a block of 15 minutes settled, and 9% in two hours.

**Fix.** The cell head keeps each battery's [undispatched energy](../undispatched-energy.md), and the simulator a true one. Those blocks now deliver 100% and 99%.
The same state gives `recovery_mwh` by cell and for polled batteries, which a sample of 512 direct ones did not. Chargers remain open.

**Cost.** A target takes more of the batteries' energy, and ranges under regulation on full batteries are up to a third wider. A round takes 3 to 4 ms more for 250,000 homes.

**Tests.** `test_full_batteries_deliver_the_increase_that_is_settled`, `tests/control/cell/undispatched/`, `test_dispatched_energy_includes_the_rebound` and `python -m checks.twin`.
`test_paused_chargers_deliver_the_increase_that_is_settled` is expected to fail.
