# Heads near the gateways and the desk

**Problem.** Across three sites a dispatch took 6 round trips. The plan, the share and the report commit,
which is 3, and the dispatcher must reach shards in other sites, which is 1. The other two came from
heads that were placed by load alone, away from the desk and from their gateways.

**Chosen.** `init` stores a site for each group's head in `head_sites`, and growth keeps it. Choosing by
measured delay would need no configuration, but could move heads under jitter; it was not built.

| Ruvela, 12 nodes, 60 ms between sites | dispatches | median | round trips |
| --- | --- | --- | --- |
| heads in the sites of their gateways and of the desk | 11 | 297 ms | 4 |
| the desk's site has lost its nodes, so its heads are remote | 9 | 422 ms | 6 |

The counts are inferred: the rows differ by two round trips, and both leave about 50 ms for computing.
The cost is balance. If all gateways are in one site, that site's nodes run every head.
