# `delivered_mw` omitted earlier setpoints and caps that oppose the target

**Found by** basic seed 2485, which passed or failed with any change of timing, and seed 7113072. Both have field links with 6 s of delay.

Each of the 15 inaccurate reports of seed 2485 was compared with the true power by class of home.

| reports | cause | result |
| --- | --- | --- |
| 18, 62, 64, 66, 79 | Homes still held earlier setpoints. The link delay was estimated at 1.1 to 2.4 s for a true mean of 3 s or more, without any doubt, and without the gateways at which no home answered. Doubt also could not take `delivered_mw` below zero | fixed |
| 20, 84, 89 | Polled homes were due to fetch the previous target's caps. Those were in `expected_mw` only, while the setpoints that offset them counted as delivered | fixed |
| 39, 47, 71, 72 | A cloud, a reboot or an EV surge within the report's own interval. In 71, 30 of 50 homes reboot 3 s after they have acknowledged | cannot be foreseen |
| 15, 78 | The report lists every cell as unavailable and has `delivered_mw` = 0, while the homes oppose the target. In 15 the outcome misses the cutoff. In 78 a revision just before the cutoff resets the answers, and the outcome leaves before their renewal | open; the range and the shortfall are right |
| 31 | After a failover, polled homes held 68 kW of caps for a reported 13.5 | not traced further |

**Fix.** `late_homes.py` bounds the fraction of late homes from the final acknowledgements of all gateways. That fraction may hold any
unexpired command, which widens the range and can reverse `delivered_mw`. Expected caps count in `delivered_mw` if they oppose the target.
Only reports change: no setpoint, message count or timer does.

**Measured**, before and after. A timing variant lengthens the heartbeat by 0 to 4.4%, in steps of 0.4%. Powers are medians per home.

| runs | failed | inaccurate reports | width of the range | overstated shortfall |
| --- | --- | --- | --- | --- |
| 12 variants of basic seed 2485 | 5, then 0 | 129, then 80 of 915 | 3,541, then 3,902 W | 968, then 1,175 W |
| 12 variants of seed 7113072 | 0, then 0 | 60, then 26 of 348 | 836 W in both | 202 W in both |
| 200 seeds from 35,100,000 | the same 2, not for reports | 178, then 150 of 5,025 | 484, then 536 W | 102, then 127 W |

The table precedes one last change, which lets a new head's doubt reverse `delivered_mw` too. Eleven variants of 2485 had 5 to 7 inaccurate
reports, and one had 11, against a limit of 10 or 11. The bound is loose on a small plant: for 60 homes with 6 s of delay, `delivered_mw`
was -84 kW for a true -11, after a step from -100 to 20. Large plants were not measured.

Deferred acknowledgements play no part: none of the 3,428 in the two seeds was deferred.

**Cost, and open.** An independent test found a steady target reported 24% short with delays of up to 4 s, and 35% with 4.5 s. The bound on late homes
is loose, and each may hold no setpoints. `test_steady_target_over_slow_links_has_no_shortfall` is an expected failure. It also fails without this fix, by 11%,
because the meters still swing.

**Failed: leaving out "no setpoints" for a steady target.** By the gateway protocol, a home with its own controller counts validity from a request that its gateway
had already received. With over 4 s of delay and a target every 4 s, its previous setpoints then do expire before the interval's end. The simulator hides that, because
it lets a home use its newest request at delivery. With the protocol's rule patched in, each variant understated the shortfall. The table has `delivered_mw` less the
truth, as a fraction of the target, at 4 s of delay for 60 homes (8 seeds, 88 reports), and at 4.5 s for 1,200 homes (one run):

| homes that count as holding none | homes | simulator, median | protocol's rule, largest |
| --- | --- | --- | --- |
| all that may be late (kept) | 60 | -0.59 | -0.03 |
| the same | 1,200 | -0.18 | -0.07 |
| those with readings over 8 s old, or the meters' ripple | 1,200 | 0.00 | +0.12, in every report at least +0.06 |
| the same, twice the ripple, or the estimated late fraction without a margin | 60 | -0.14 | +0.26; over +0.04 in 13 reports |
| the same, with half of the margin | 60 | -0.37 | +0.26; over +0.04 in 9 reports |

Meters that are read once a second miss most of such gaps, and no frame says whether a home has its own controller.
`test_steady_target_is_short_while_setpoints_expire_on_slow_links` guards against that change.

**Open, in the simulator.** A simulated home keeps only its newest request. If that is newer than a frame's token, the home counts from the token,
and not from its last request before it. Setpoints that should end at 12 s then end at 17. That is never later than a gateway which times the lease itself may end it,
but simulated gaps on slow links are too short. A fix needs each home's earlier requests, and changes every seed with a field delay, so it was not built.
`test_setpoints_are_timed_from_a_request_that_preceded_their_token` is an expected failure when a later poll precedes the frame.

**Rejected.** Counting unfetched caps in `polled_mw`, which is documented and checked as fetched caps only.

**Tests.** `tests/control/cell/tracking/test_late_homes.py`, `tests/control/cell/caps/test_opposing_caps.py` and
`test_reports_are_accurate_while_setpoints_arrive_late`.
