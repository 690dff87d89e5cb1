# Readings of different ages

The voltage with no device power, N, is a reading less the modelled effect of all homes' power. That assumes one instant. Behind slow
links or two gateways, one sample spans up to 19 s, and a dispatch moves the power in between.

| seed | sample | error of the room |
| --- | --- | --- |
| 7200104 | readings 3.7 to 8.7 s old, while three homes began to import 5 to 7 kW; residuals of -0.035 pu | 0.005 pu |
| 7200223 | one gateway's frame still had export, where its homes now imported | 0.008 pu |
| 7012215 | the same | 0.009 pu |
| 7201256 | readings up to 14 s old, around a model change | 0.005 pu |

Only the source's planned band limited the error. Limits then grew, and the live box was up to 0.002 pu outside.

## Decision

Growth uses a *confirmed* correction. It starts at the worst of the source's band, and moves only as far as all samples of a 30 s
window agree. A sample whose readings are simultaneous counts at once. Limits still fall on any single sample. The filter also
replaces the drift of 0.0001 pu per sample that served offline homes.

Confirmed readings may now improve N beyond the source's band, as far as every cell of the feeder shows it. Before, homes stayed
stopped at a true 1.05 pu because their record said 1.13.

`python -m benchmarks.scorecard envelopes/noon --seed 4711`: 33.2% and 33.9% curtailed before, 33.2% and 32.2% after.
In the same commit, the 0.01 pu for a reboot of absorbing inverters moved from the box row into the change bound. That took
`noon-curves` from 40.5% and 41.8% to 32.9% and 32.3%.

| rejected | why |
| --- | --- |
| A slew limit of 0.0001 pu/s (not built) | A regulator's band would take minutes to open. |
| The whole reach as the error of every older reading (not built) | All readings of the realistic field differ in age, so no reading would count. |
| Trusting one cell beyond the band (built) | Meters that stuck at 1.06 pu caused a 40 s excursion. A tap that is lower than its record therefore still gives no capacity. |
