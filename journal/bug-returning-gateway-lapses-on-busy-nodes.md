# A gateway's restart lapses more leases on overloaded nodes

**Found by** an independent test of 7c26e97e, with 600,000 homes and three nodes on one busy core. A restart lapsed 53,000 to 72,000 leases,
and 6,000 to 24,000 before that commit. Without overload none lapsed.

**Cause,** by reading. The scheduler ranks a shard by the time of its last round. A returning gateway's first leases are probably shorter than the others.

**Open.** Ranking by the earliest expiry is untried. The commit stays, because the same run lapsed 0 instead of 202,079 after a new limit.
`test_heavy_overload_costs_no_lease` has the expected failure for overload, but no case with a gateway's restart.
