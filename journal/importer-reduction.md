# Reducing a user's network to two tiers of trees

## Problem

The control model is one MV tree per feeder and one LV tree per cell, coupled by a cell's total power
and one terminal voltage. Real files have HV/MV transformers, taps, parallel units, wind farms, cable
capacitance and unbalanced current in the MV line. Each reduction below was checked by comparing the
imported sensitivities with finite differences in the file's own solver; the tests require 0.5%.

## Decisions

**OpenDSS lines come from the engine's admittance matrices**, not from their properties. CSIRO J
mixes a 60 Hz circuit with 50 Hz line codes, and U gives single-phase lines a zero-sequence
impedance of 1e-5. The matrices already hold OpenDSS's reading of all that. All 13 public circuits
matched on the first run.

**Each MV bus's base is its own no-load voltage.** That absorbs every upstream ratio and tap exactly,
so the kernels need no transformer branch.

**Negative sequence is folded into the cell's transformer.** A feeder sees only a cell's total power,
but an unbalanced cell also drives negative-sequence current through the MV line. In Melbourne's
network that line has as much reactance as the transformer. Busbar sensitivity to 1 kW on phase A, in
1e-6 pu:

| | phase A | phase B | phase C |
| --- | --- | --- | --- |
| total power only | 96.2 | 8.8 | 8.8 |
| with the upstream negative sequence | 105.0 | 80.8 | -72.0 |
| OpenDSS | 104.7 | 80.8 | -71.9 |

Without it phase C has the wrong sign. For one cell the result is exact. With several, a shared
branch is scaled by the homes below it, as if all cells were equally unbalanced per home. That is an
estimate. A bound would need an imbalance budget in each grant, which was not built.

**The feeder's zero sequence is replaced by its positive sequence.** An ungrounded source has
kilohms there. No current flows in it behind a delta winding, but a sweep with one constant-power
load per phase does not know that.

**Everything that is not a home is a range from 0 to its size** (`Forest.fixed_power`). A constant
voltage offset would have needed no change to the kernels, but takes credit for a factory that may
stop. SimBench rural has 13 MW of MV generation, which alone lifts LV buses to 1.059 pu.

**Feeder line capacitance is the exception.** It first used the same range. But it never switches
off: the range cost Melbourne's network 0.005 pu on the low side, and the simulator, which runs fixed
power at half, read 0.003 pu below pandapower on SimBench. As a constant rise in each cell's no-load
voltage, the difference is 0.0001 pu.

**Solar beyond 32 kW is split**, into a controlled 32 kW and an uncontrolled rest. SimBench rural has
LV systems of up to 78 kW, so refusing them would refuse the grid.

## Wrong guesses

- A Dyn transformer's zero-sequence impedance is not `vk0_percent` in pandapower. Its T model puts
  the magnetising branch in parallel, which gives 0.57 of that value on the IEEE European feeder.
  Cross-phase sensitivity was 5% too small, on the unsafe side, until the reader did the same.
- pandapower ignores `tap_pos` when `tap_changer_type` is empty, as in SimBench. The reader follows
  it and says so.
- A loop through two cells also runs through the feeder, and was first classed as an MV defect that
  cannot be skipped. Skipping both cells opens it.

## Speed

Importing is off the critical path, so it uses plain Python objects. On 300,000 homes in CSV the
profile is flat, except for the cyclic garbage collector: 32.6 s with it and 20.3 s without, run side
by side. The command now raises the collection threshold. That setting itself was not timed side by
side; a later run on a busier machine took 30 s.
