# One lost "started" response hid a cap from reports

**Found by** an independent test of CSIP-AUS targets. With caps of -12 kW in force, a report had `capped_mw` 0 and a range of [0, 0].
The head then took the homes to have no sun, and lifted their caps.

**Cause.** Only the response told the gateway's reports of a cap, so a capped reading counted as the available power.

**Fix.** A row stores its newest control until the response. After 2 s, or a later reading, it reports the lower of the old and new caps,
with `CAP_UNCONFIRMED`. The head counts those as `unconfirmed`, with a range from no cap to the full one. The export and import limits
are not raised, and nothing is released.

**Rejected.** Taking a served control as started. If the list itself is lost, that reports a delivery which does not happen.

**Cost.** A home whose response is lost or late is missing from `polled_mw` until its next response.

**Tests.** `test_caps_without_a_response_are_reported_as_unconfirmed`,
`test_cap_stays_as_unconfirmed_if_the_control_that_lifts_it_has_no_response`,
`test_unconfirmed_cap_is_not_delivered_and_the_range_covers_no_cap`.
