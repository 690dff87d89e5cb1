# History's energies were wrong while targets changed

**Found by** an independent test of the core: `net_export_wh` was up to 6.7% off with a new target every 24 s, beside failovers.

**First cause, fixed.** A sample paired a reading with setpoints that were sent just after it. After a smaller target, homes whose new
setpoint was 0 counted no dispatch. A home now counts as dispatched if it had a setpoint in the previous round. On 300 virtual homes with a
random target every 24 s, the error of `dispatched_wh` fell from 9.8% and 6.4% to 0.0% and 0.2%
(`test_reading_from_before_a_smaller_target_still_counts_as_dispatched`). The head keeps two more arrays of setpoints.

**Second cause, open.** One sample counts for 12 s. Expected failure: `test_energy_follows_targets_that_change_between_samples`.
