# A simulated gateway misdated leases after months of uptime

**Found by** an independent review of the libraries.

**Cause.** It added a float32 duration to the uptime, which gives steps of 2 s after 194 days. It could then merge a renewal that was urgent.

**Fix.** The sum is a float64, as it already was for homes and in the CSIP-AUS gateway. There is no cost.

**Test.** `test_gateway_dates_a_lease_exactly_after_a_year_of_uptime`.
