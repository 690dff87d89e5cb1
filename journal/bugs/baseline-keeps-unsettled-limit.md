# A simulated home's baseline kept a superseded limit

**Found by** seed 470133, in which over 30 consecutive reports seemed to understate an overshoot of 1.9 kW.

**Cause.** A home's export limit fell from 3,729 W to 1,753 W. It rebooted before its devices had followed, and stayed
offline. The simulator froze the baseline's envelope at the applied limit, 3,729 W. The
[protocol](../../docs/gateway-protocol.md#meterreading) specifies the last envelope, which the SunSpec gateway, the example gateway and
the cell head all use. So the reports were right, and the audit's true change was wrong by 1,976 W. A lease that expired before its
devices had settled had the same fault.

**Fix.** `HomeLeases` stores the limits of a lease when it ends. The baseline then follows the devices down to those limits. No
tolerance changed.

On 1,800 realistic homes with a target of -0.3 MW, 534 homes reboot 6 s after an operator's export limit of 1.5 MW. The last report,
58 s later, has `expected_range_mw` from -0.43 to -0.13:

| baseline's envelope | true change, MW |
| --- | --- |
| the applied limit | -1.19 |
| the last lease | -0.34 |

**Not built.** The head could assume the older limit until a home reports the newer as settled. That contradicts the protocol, and no
message says whether an offline home had settled.

**Tests:** `test_baseline_keeps_the_last_lease_if_it_ends_before_the_devices_settle`,
`test_reports_are_accurate_after_a_reboot_before_a_lower_limit_has_settled`.

**Cost.** 8 bytes for each simulated home.
