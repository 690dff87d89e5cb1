# The checks barely caught two of the three flaws

**Found by** a reading of the checks that changed after a failing run.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 9cabd1c | The seeds caught `nominal-neighbours` in 6 of 24, without the reserve and with a stronger flaw. They had caught 12 of 12 | **12 of 12, with the reserve,** for the original flaw and for the stronger one. The test without a reserve remains |
| cb27b93 | `forget-leases` exceeded the headroom, but true voltages stayed at 1.097 pu | The example reaches 1.128 pu. The bundled scenario reaches 1.106 pu, with 106 voltage violations |
| d0cb5b5f | The mutant `fast-round-ignores-slow-charges` was removed | 1f2c12af had already given it a successor and a test |

## Nominal neighbours

The reserve and the devices' ratings keep a seed's box inside the band even with a wrong allowance. So the seeds now check the
allowance itself: in every round, it must be at least the effect of all cells' budgets on that cell's MV bus. The checker computes that
from the grid's impedances. A first version watched packets, and missed seed 2, whose two heads share a node.

The voltage audit alone still finds little. Of seeds 0 to 11, it catches the original flaw in none, and the stronger one in one, or two without the reserve.

**Test:** `test_seed_catches_nominal_neighbours`.

## The double grant

| scenario, in virtual time | with the flaw | without it |
| --- | --- | --- |
| one generated feeder, 70% offline (the former example) | 1.099 pu | not measured again |
| the same with solar on every home, no default and no reserve | 1.116 pu | 1.090 pu |
| Ruvela likewise, with 70% of 450 cells offline (the bundled scenario) | 1.106 pu | 1.095 pu |
| 30 homes with 15 kW each on a weak street, half offline (the example) | 1.128 pu | under 1.10 pu |

**Ruvela does not reach 1.12 pu.** A generated home's limit is already near its inverter's rating, so the online homes can take little of
what was forgotten. More batteries, other offline fractions, three phases, a higher source and a cloud gave at most 1.112 pu on one feeder, before later fixes. A
source step of 0.03 pu gave 1.116 pu, but that is outside the change bound. Before cb27b93, Ruvela reached 1.103 pu.

**Tests:** `test_example_reaches_1_12_pu_only_with_its_flaw`, `test_generated_feeder_leaves_the_band_only_with_forgotten_leases`.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
