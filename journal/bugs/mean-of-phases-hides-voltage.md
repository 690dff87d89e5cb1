# The mean of a cell's polled readings hid the voltage of one phase

**Found by** a search for the cause of [a hidden undervoltage](highest-phase-hides-undervoltage.md) elsewhere. With the homes of
phase A at 0.92 pu and the others at 1.02, the estimate left at least 0.046 pu of import room on phase A.

**Cause.** A cell with only old readings gave each home the mean residual of all of them, whatever their phases.

**Fix.** The mean is over the homes with the same phases.

**Cost.** Each mean has fewer readings, so it is noisier. In two simulated three-phase grids of 120 and 600 homes, with every home
without a battery polled, the mean limits over 200 s did not change. Neither shows the cost where such readings set the limits.

**Test.** `test_single_phase_homes_do_not_hide_the_voltage_of_another_phase`.

**Regression.** An independent test of this fix had one of a phase's two homes post a false 1.25 pu, which stopped its cell's export. The
mean came before the outlier filter, so the other home seemed to confirm the error. Outliers are now found among the homes' own
residuals, and left out of the mean. As with direct homes, an outlier restricts its cell until two others have new readings, which can
take a poll interval. See `test_false_voltage_of_one_home_is_not_averaged_into_others`.
