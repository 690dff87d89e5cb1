# A reading that is not current keeps its restriction

## Problem

Two unsafe cases had one cause: a reading that could not give room was dropped, and so could not take any either. Polled homes at 0.93 pu kept their
import room if their cell had a direct home. A cell whose meters all stayed at 1.13 pu got its export back after one round, because relief did not move them.

## Decision

`HeldReadings` keeps such readings apart. The cell's correction is the worse of the one from current readings and the one from all readings, so a held
reading can only restrict. A lone outlier among them is dropped, as a contradicted fresh one is. It also replaces the excursion detector's own selection of stale readings.

A held residual is relative to the mean of its cell's fresh readings when it was new. An absolute one would prolong each step of the source until the next poll,
which is why these readings had been left out: in a fully polled cell, 8 s of overvoltage costs 7 minutes of export.

| option for frozen readings | result |
| --- | --- |
| Hold the residual of the last change | The polled case passes, but not the frozen one. The model credits the relief, so export returns to what it takes for safe |
| Also keep counting a reading that is frozen beyond a limit | Chosen. Both pass. A saturated meter shows nothing about relief |
| Keep counting every frozen reading | Not run. One that is frozen near a limit would lower its cell's limits in every round, down to zero |

The first version also held the polled readings that a new head found. Those were up to a poll old, and were compared with the present powers: after a block had
started, they were wrong by up to 0.05 pu, and a model change cut export for a minute. Such a reading is now held only if it is outside the band.

## Cost

Solar curtailed in the short scorecard, seed 1, town and uneven grid: `noon` 27.8 and 27.6% before, 27.8 and 28.1% after; `noon-polled` 42.6 and 41.8% before,
43.5 and 42.6% after. Two meters of one cell that stick beyond a limit now stop their feeder's export until they are repaired. The cell has an alarm.
A shard with a held reading spreads its residuals twice more in each sample.

## Not built

The other half of the rule is in [doubtful-readings.md](doubtful-readings.md). A model change prepares with current readings only.
