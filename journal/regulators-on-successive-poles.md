# Single-phase regulators on successive poles

**Problem.** EPRI's J1 has eight single-phase regulators, each with the other phases bypassed. A zone is a set of buses, so it was refused.

| option | verdict |
| --- | --- |
| A zone for each phase | Not built. The bounds, the estimate, the unread power and the audit's sequence networks all assume whole buses |
| Join the units into banks at import | Chosen. They form three banks within 0.3 ohm of line each, and the model already has banks with independent taps |

A lateral between the units, on a phase that is not yet regulated, moves above the bank, and so misses that stretch's drop. At the line's rating
that is up to 0.013 pu on J1. No margin exists for one cell, so such a cell is skipped: 14 of 1,384 homes.

**Evidence.** With those cells kept and the taps of OpenDSS, `checks.importers.agreement` gives these largest errors on J1, with the file's loads removed:

| capacitors | error |
| --- | --- |
| off | 0.0005 pu |
| all on, with taps down to -16 | 0.005 pu |

The second is above the 0.003 pu of other feeders, and its cause was not isolated. A first comparison gave 0.12 pu, because it assigned taps in the
order of the poles and left the file's loads and capacitor controls on.

**Not built.** A regulator whose star point is grounded through a reactor, as on EPRI's K1, senses a voltage to that point. It stays refused.
