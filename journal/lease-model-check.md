# Checking the lease rules exhaustively

## Problem

The nine lease rules had only been tested by 40,000 random runs of a scalar model. That model had no
voltage bands, reboots or settle time, and it never reached the last sentence of rule 6. It also
shared no code with `leases/`, so it said nothing about our implementation.

## Options

| Option | For | Against |
| --- | --- | --- |
| Spin (not built) | fast | a second copy of the rules, which can drift from the code |
| Search of both tiers with explicit messages and absolute time (not built) | literal | by a rough count 100 million states for three rounds, and only bounded runs |
| Search of one tier over the real `Ledger`, `accept_lease` and `LeaseMargins` | checks the code that ships | Python: about 15,000 states a second |

We chose the third, and made it small in four ways.

1. One tier at a time. A tier assumes that its parent honours a grant until it is released or
   expires, and guarantees the same to its holders. The cell and the feeder are two configurations.
2. No delivery actions. A sent round stays in the network, and the invariant offers it to every
   holder in every state. Only a release changes the ledger, so only a release is an action.
3. Times are relative and lease ids are positions. The state space is then finite without a bound on
   time, failovers or reboots. The only bound is the number of rounds in flight.
4. Each call of production code is memoised on its hashable input.

## Results

| Configuration | States, 2 rounds in flight | States, 3 rounds | Seconds, 3 rounds |
| --- | --- | --- | --- |
| cell | 39,081 | 852,552 | 58 |
| cell, grants that trade budget against band | 56,956 | 1,272,854 | 92 |
| cell, longer leases and delayed grants | 269,451 | 10,850,223 | 637 |
| feeder, with bands and derates | 45,350 | 665,025 | 49 |

All are safe. All 19 weakened rules have a counterexample, of one to six actions. The one that
random search never found, for the last sentence of rule 6, takes 21,161 states:

1. Under a grant of 4, both homes get 2.
2. The grant falls to 3, and the cell issues (2, 1).
3. Demand moves, and the cell issues (1, 2). That fits the grant, and no charge grows.
4. Each home hears only the round that favours it. The old grant expires, and they hold 4 under 3.

## A hole in the rules as first written

The rules did not say what a cell may lease while it has only its permanent default grant. If that
grant is larger than the sum of the homes' defaults and the cell leases the slack, it double-grants:

1. Under the default grant, home A gets the slack for a full lease.
2. A delayed larger grant arrives with little time left. All charges fit it, so home B grows.
3. That grant expires. B's limit is no larger than in the round before and fits the default grant,
   so rule 6 renews it. A still holds the lease of step 1.

Rule 6 relies on grants expiring in the order in which they were used, and a permanent grant breaks
that order. The correction is that a cell without a leased grant issues nothing. `EnvelopeIssuer`
already behaved so; `test_leasing_the_slack_of_a_default_grant_has_a_counterexample` records why it must.

## Limits

Time is discrete, so a drift of 1% never moves an expiry. The model uses 50%, with the grantor's
clock fast and the holders' slow. Rules 2, 3 and 7 live in the heads, which the model restates in a
few lines. Directed cluster tests and mutants cover the real heads.

## With every rule of 0.3.0

| configuration | adds | rounds in flight | states, all safe | time |
| --- | --- | --- | --- | --- |
| `cell` | leased grants and a default grant | 3 | 643,908 | 60 s |
| `cell-bands` | grants that trade budget against voltage band | 3 | 700,566 | 75 s |
| `cell-ceilings` | a ceiling below the default | 3 | 1,537,443 | 171 s |
| `cell-long-leases` | longer leases and delayed grants | 3 | 6,186,174 | 644 s |
| `cell-extensions` | rounds of different durations | 2 | 53,596 | 4 s |
| `cell-merged-slots` | more live leases than slots | 3 | 316,288 | 42 s |
| `cell-defaults` | changing defaults and default grants | 3 | 5,143,791 | 669 s |
| `cell-classes` | a polled home and slow grants | 3 | 4,116,264 | 450 s |
| `cell-defaults-and-classes` | both | 2 | 3,868,096 | 426 s |
| `feeder` | a voltage band per cell, and derates | 3 | 459,499 | 56 s |
| `feeder-narrow-defaults` | default bands that block all growth | 3 | 6,030 | 1 s |
| `feeder-defaults` | default grants that move between cells | 2 | 452,295 | 63 s |
| `feeder-classes` | slow grants | 2 | 874,709 | 135 s |
| `feeder-defaults-and-classes` | both | 1 | 87,313 | 18 s |

## With limits that rest on measured state

The model now calls the production rule 6, under which an exceeded row stops only the growth that worsens it. It has 38 weakenings.
A second model, `measured_state.py`, lets N and a load move between rounds, with a budget per phase, negative limits and a
failover. It has eight more. Each weakening has a counterexample.

It found one hole in the new rules. A deposed head with a stale, empty ledger could take a new grant and release the older
ones, which its successor's leases still used. A release now needs a commit.

| configuration | states, all safe |
| --- | --- |
| `cell` | 1,799,123 |
| `cell-bands` | 2,382,704 |
| `cell-lowered-defaults` | 1,619,537 |
| `cell-long-leases` | 17,312,885 |
| `cell-extensions` | 89,734 |
| `cell-merged-slots` | 729,381 |
| `feeder` | 850,018 |
| `feeder-narrow-defaults` | 10,422 |

## Changing defaults and classes, under those rules

| commit | what it loosened | what stands now |
| --- | --- | --- |
| cb27b93 | It changed the rules, and these six searches were not repeated | The results below, with unchanged configurations, on e575fa3 |

| configuration | rounds in flight | states, all safe | time on a shared core |
| --- | --- | --- | --- |
| `cell-classes` | 3 | 5,919,160 | 987 s |
| `cell-defaults-and-classes` | 2 | 11,479,764 | 1,579 s |
| `feeder-defaults` | 2 | 196,102 | 12 s |
| `feeder-classes` | 2 | 253,161 | 17 s |
| `feeder-defaults-and-classes` | 1 | 23,603 | 6 s |

The plain search of `cell-defaults` was stopped after 15 million states. `memoised_search.py` numbers the parts of a state, and memoises each
transition on the parts that it reads. It completes that search: **all 41,243,171 states with 3 rounds are safe.** That takes 15 minutes and
6.7 GB, and a depth-first order gave the same count.

For each of the other 13 configurations it reaches exactly as many states as the plain search did, and all are safe. Tests compare the two
searches, and require it to find every weakening that adds no transition.
