# A new cell head spread the inherited setpoints over all gateways

**Found by** an independent test of the core, on real processes. 0.4.0 has it too.

**Symptom.** One gateway served the 8 homes with a battery, and another the other 22. The first was paused, and the cell head
was killed. For a target of 75 kW, the plant made 96.2 kW, with a range of -35.1 to 68.4 kW and no overshoot.

**Cause.** `EvidenceRecord._inherit_setpoints` divided each cell's share equally among all its homes, polled and opted-out ones
included. The head counted 27% of the silent gateway's power, and asked the other gateway for the rest.

**Fix.** `evidence/inheritance.py` divides each kind's logged command by rating, among the homes that take setpoints. For the
range, each gateway may hold the cell's whole command, up to its homes' ratings. The same run now makes 69.7 kW, with 69.7 kW
expected and a range of -49.1 to 75.8 kW.

**Cost.** If several gateways of one cell are silent, each counts with the whole command for up to 12 s, so the plant may deliver
less than it could. That was not measured. A new head spends 8 ms on 50,000 homes. For an ordinary failover, see
[the missed stop](failover-forgets-missed-stop.md).

**Tests.** The first three of `tests/control/cell/evidence/test_memory.py`.
