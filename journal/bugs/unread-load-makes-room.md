# Limits grew on load that nobody had read

**Found by** the seeds' check of the sent envelopes, with a limit of 1.07 pu. There were four causes.

| seed | permitted | cause | fix |
| --- | --- | --- | --- |
| 8700460 | 1.0775 pu | A home that connected between a round's sample and its leases grew on a sample without its load. A load that the head had never read counted as zero, or as the shard's mean. | Such a home does not grow in that round. A load that was never read counts at the planning bound. |
| 8701207 | 1.0707 pu | An offline home's assumed load lowered the estimated voltage, and so made room for export. | That load is reserved in the rows that it worsens, and counts as absent in the others. |
| 9400243 | 1.0701 pu | A new head under a very dark cloud took it for night, and counted a tenth of the solar ratings. | Each round logs the recent peak of sunlight, and a new head continues from it. |
| 9650210 | 1.0723 pu | After a long cut, a gateway's first frame repeated 38 s old reports of leased homes. They had lapsed, so a renewal of their old limits was growth that no row checked. | A direct home with a report older than a lease, and no lease known to be live, gets its default for one round. |

**Failed attempt.** For 8701207, a margin for the assumed load's absence on unobserved branches cleared the seed. But the wrong
load also distorts the residuals of the neighbours' readings. With 6 kW assumed and none drawn, the room was still overstated by up
to 0.023 pu in cells of 4 homes and 0.011 in cells of 10 (0.13 and 0.08 before). The present fix leaves 0.0002 and none.

**Formats.** `LeaseRound` and `CellSnapshot` gain the optional `peak_sunlight`. A log of 0.4.0 reads as full sunlight, so for up to 46
minutes after an upgrade at night, solar systems count as in daylight.

**Still assumed.** A sky that stays below a tenth of clear for 46 minutes, or at a cluster's first start, is taken for night.

**Tests.** In `tests/control/cell/leasing/test_issuer.py`, the tests of a home that connected after the sample and of an old
report. In `tests/envelopes/safety/test_estimation.py`, those of an assumed load and of a load that was never read.
`tests/control/cell/test_peak_sunlight.py`. All four seeds pass.

**Changed check.** The tutorial's `forget-leases` run passed 1.10 pu partly through the offline homes' assumed load: 1.1022 pu before
this fix, and 1.1002 after, with no voltage finding. Its scenario now takes 70% of the homes offline instead of 50%. The flawed run
then has 11 voltage findings and 1.1023 pu, and the correct run none and 1.0945. The test's assertions are unchanged.
A second reader asked that the 50% case stay: it is `test_forgotten_leases_exceed_the_headroom_under_the_default_voltage_limit`.

**Cost.** Short scorecard, seed 1, before and after this commit alone (town, uneven): solar curtailed at noon 29.4 and 28.6% to 33.8 and
39.4%; EV power served in the evening 65.4 and 75.8% to 59.9 and 69.8%. These runs last minutes and start with 3% of the homes offline
and never read; a new head is in the same state. Most of that cost was [a double reserve](unread-load-reserved-twice.md).
