# Solar power that covered its own home kept no reserve

**Found by** the run at full size, and traced by the audit of one load step. Solar homes on phases A and C covered their load while an appliance
started on B: 0.922 pu, where load alone gave 0.9435.

**Cause.** A plan starts from the larger of each default and zero, and reserves nothing below that floor. Where a default forbids generation,
the floor is a lease above it.

**Fix.** `reduce_self_supply` lowers those floors until the step rows leave an appliance room. They count power with its sign, so balanced
self-supply stays.

**Cost.** With the other fixes of the rows, `real/lv-feeders` curtails 58.1% of its solar power, for 57.7.

**Test.** `test_self_supply_on_other_phases_leaves_room_for_an_appliance` in `tests/audit/network/test_weak_networks.py`.
