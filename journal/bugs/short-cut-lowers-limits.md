# A short cut lowered export limits

**Found by** the live promise check. After a 10 s gateway outage, export limits fell for about 20 s although no lease lapsed.

**Cause.** A round records the default as the limit of a home that it cannot reach. When the home returned, renewing its live lease
counted as growth from that default. Rule 6 refused it, because the cell's grant had meanwhile shrunk below its charges. So the first
lease after the outage was the default.

**Fix.** The issuer remembers each home's newest sent lease. While that is live, and the home reports a lease, it is the previous limit
for rule 6, up to the home's charge. Renewals must still fit the rows by themselves.

**Result.** In the test's run, the lowest baseline after the cut is 2.94 MW instead of 2.26, from 3.04. No cost was found.

**Tests.** `test_export_continues_after_a_cut_that_is_shorter_than_every_lease` and
`test_home_that_missed_rounds_holds_its_last_lease_until_that_expires`.
