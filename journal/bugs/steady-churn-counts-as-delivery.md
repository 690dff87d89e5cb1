# Ordinary offline homes counted as delivered power

**Found by** the independent tests of scale and of a user's work, and in the run at full size, where the bias was 860 MW. An idle plant
settled -30 W a home, a target of 0 discharged batteries, and a target of -3 MW moved the net export by 2.5.

**Cause.** A home's fall to its default was a change for 300 s, but its return was baseline at once. Steady churn was therefore a permanent
change. The audit's truth had the same definition, so no check could see it.

**Fix.** [Lapses at the usual rate are baseline](../usual-lapses.md), in offers, reports, final values and history. The audit takes a lapse
for baseline if the simulator's churn has caused it, and `checks.twin` compares both with an undispatched twin.

**Cost.** 0.5 ms a round for 250,000 homes, or 1 ms if all are offline. A fault that the usual rate can explain is taken for baseline.
After a usual lapse, history samples that home's change once or twice instead of counting it.

**Tests.** `tests/acceptance/test_twin.py`, and `test_usual_lapses.py` in `tests/control/cell/evidence` and `history`.
`test_zero_target_meters_no_change` asserted the bias. It now takes 1.5% of an ideal field offline, with the same assertions, and
`test_zero_target_offsets_no_usual_lapse` has its old scenario.
