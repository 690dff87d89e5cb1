# Untransposed MV lines

**Problem.** Balanced current through an untransposed line causes negative- and zero-sequence voltages. The rows kept only each branch's three sequence impedances, and simulated
cells took the mean magnitude of their MV phases. The importer also projected the zero sequence's coupling out of the matrices, so not even the audit's MV voltages had that part.
On the IEEE 34 look-alike at full load, an MV phase was 0.010 pu worse than its estimate.

| option | outcome |
| --- | --- |
| reserve a bound everywhere | Not built. It takes the effect from both sides of all three phases, and leaves the simulator wrong |
| a new record for the zero sequence's coupling | Not built. The matrices have room for it, so no stored format changes |
| the exact coupling between ports, and a bound where their angles are unknown | Chosen |

The power flow divides the voltage across each branch's asymmetry among the three sequences, and agrees with OpenDSS within 0.001 pu for grounded, delta and mixed cells.
The coupling acts at an angle, so an import of an untransposed network now always stores the true angles of buses and cells.

Defaults see only budgets, which may be on any phase behind any winding. They take the branches as transposed, and add the magnitudes of the couplings. The compiler version is 7.

**Stored grids** have the coupling of the positive and negative sequence, which now counts: exactly if they have bus angles, and otherwise as a bound. The zero sequence's coupling needs a new import.

**Tests.** `test_untransposed_lines.py`, and `test_estimate_is_near_or_beyond_every_mv_voltage` at full load.
