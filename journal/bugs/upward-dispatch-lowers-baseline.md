# An upward dispatch lowers its own baseline

**Found by** the independent test of a user's work. A block of +4 MW settled 4.0 while the net export rose by 2.4.

**Cause.** The baseline is each device's preferred power at its dispatched energy. A full battery that has been discharged prefers to charge, so not
charging counts as delivery, without end. The audit's truth has the same definition. Against an undispatched twin, full batteries deliver 35% of
what a block of 15 minutes settles, and 9% in two hours. Half-full ones deliver 66% of an increase of two hours, and 79% of a decrease.

**Open.** [A design](../undispatched-energy.md) passes the twin test as a prototype, but lacks its log, its ranges and the audit's truth.

**Tests.** `test_full_batteries_deliver_the_increase_that_is_settled` and the `EXPECTED_FAILURES` of `checks/twin/cases.py` are expected to fail.
