# A site meter with another period discarded the device reading

**Found by** an independent test of the [meter rules](gateway-mixes-meters.md). A solar home whose site meter posted averages, or
was sampled 6 s earlier, was never capped. Without the site meter it was.

**Cause.** To keep the load unknown, the gateway dropped the device power.

**Fix.** It keeps both powers, and reports a load only from a complete reading of one period. The limits that may have curtailed a
reading are those up to its newest sample, so an older site sample does not make a capped power look uncapped.

**Tests.** `test_site_reading_of_another_period_hides_only_the_load`,
`test_capped_device_reading_beside_an_older_site_reading_keeps_the_estimate`.

**Cost.** Not measured separately.
