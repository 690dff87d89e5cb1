# A gateway's restart lapses more leases on overloaded nodes

**Found by** an independent test of 7c26e97e, with 600,000 homes and three nodes on one busy core. A restart lapsed 53,000 to 72,000 leases,
and 6,000 to 24,000 before that commit. Without overload none lapsed.

**Cause.** The scheduler ranks a shard by the time of its last round, and a returning gateway's first leases can be short. At twice the nodes' capacity in
virtual time, one shard's ended 2 s after they were sent, and its next round came 7.5 s after them. That lapsed 60 of 1,200 homes.

**Narrowed** by [a fresh grant and the order of expiry](../renewal-order.md). The commit stays, because the same run lapsed 0 instead of 202,079 after a new limit.
`test_no_lease_lapses_after_a_gateway_returns_to_busy_nodes` passes at twice the capacity, and is an expected failure at three times.
