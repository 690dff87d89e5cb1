# Export grew into room that an offline home's load had taken

**Found by** a review of [one-envelope-contract.md](../one-envelope-contract.md), and shown against an AC power flow.

**Symptom.** An offline home's battery supplies a new load of 9 kW, so no voltage reading moves. With no device power, that load raises
another phase. The room for export growth was 0.0022 pu above the true room.

**Cause.** `ReadingSampler._bound_offline_loads` reserved such load in the lower rows only.

**Fix.** It reserves it on both sides.

**Cost.** Under 1 point of solar energy at noon. See [the table](least-room-crosses-limit.md).

Polled homes and wholly offline cells have [their own entry](polled-load-step.md).

**Test.** `test_export_growth_leaves_room_for_a_load_that_an_offline_battery_supplies`.
