# History's energies were wrong while targets changed

**Found by** an independent test of the core: `net_export_wh` was up to 6.7% off with a new target every 24 s, beside failovers.

**First cause.** A sample paired a reading with setpoints that were sent just after it. After a smaller target, homes whose new
setpoint was 0 counted no dispatch. A home now counts as dispatched if it had a setpoint in the previous round. On 300 virtual homes with a
random target every 24 s, the error of `dispatched_wh` fell from 9.8% and 6.4% to 0.0% and 0.2%
(`test_reading_from_before_a_smaller_target_still_counts_as_dispatched`). The head keeps two more arrays of setpoints.

**Second cause.** One instant counted for 12 s. The head now averages each round's measured powers into the next sample
(`test_energy_follows_targets_that_change_between_samples`). With a random target every 4 s, the errors of `net_export_wh` and
`dispatched_wh` fell from 7.0% and 11.1% to 0.1% and 0.3%, and for a second seed from 3.4% and 4.2% to 0.5% and 0.6%.

**Cost.** 66 ns a home in each round without a sample (CPU time, 12,800 homes), or 11 ns a second, and 28 bytes a home. It is shed first.

**Left.** A head that dies takes its averages with it. With six kills in a period and changing targets, the energies were 2 to 6% off
(`dispatched_wh` was 32 to 37% off before). That time is in `estimated_s`. A limit that binds only between two samples adds to the
curtailed energy, but not to the cause.
