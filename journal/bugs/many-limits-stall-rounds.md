# Many operator limits stalled model changes and rounds

**Found by** the independent test of overload, in two ways.

- With 256 limits of one cell each on 3,000,000 homes, a model change took steps of 2.7 s. Each deposed its head, and the successor repeated it, so 24 of 25 targets had no full report.
- With 150 limits that each named all feeders of 750,000 homes, up to 122,000 leases lapsed, and an emergency stop took 30 s.

**Cause.** A limit's scope was a mask or a list of every home. Locating one scanned the whole grid, and one step located all limits. Each round also divided each limit among all
its homes, by bisections in NumPy, although the tightest of several limits on the same homes implies the others.

**Fix.**

- A scope is a set of ranges of ids or positions (`control/limits/ranges.py`). Its intersection with a shard, or its difference from another model's, costs in proportion to the ids that the limit names.
  The dispatcher's checks of a change use the same ranges.
- Limits with the same homes in a shard share one measurement, and one division by the least budget of each direction. That limit's number marks the caps.
- The bisection is a kernel, and the names of unacknowledged homes are kept between rounds.
- Every loop over limits yields after 200,000 homes or 8 limits.

**Cost.** None in service: the division of one limit is unchanged. A loose limit counts a home as acknowledged only once it is inside the tightest limit on the same homes.

| 150 limits on a shard of 250,000 homes; ms of CPU a round, in the first three rounds of one run on a busy machine, without garbage collection | before | after | longest step: before; after |
| --- | --- | --- | --- |
| one cell each | 259, 300, 197 | 303, 58, 81 | 4; 18 |
| all feeders | 9,659, 7,489, 7,283 | 121, 66, 59 | 82; 21 |
| different sets of all but two feeders | 8,631, 9,574, 8,900 | 1,363, 1,291, 1,321 | 76; 38 |

So 150 *different* limits that each cover nearly the whole grid still add over a second to each round, and a stop waits for two rounds.

Both scripts and their controls pass on real processes. All 25 targets of the model change had a full report, with every home leased. Its one new head and its longest step of 0.4 s also occur
with one limit. The 150 wide limits lapsed no lease, and the stop took 3 s, as with one limit.

**Tests.** `tests/control/limits/test_cost.py`, and `test_ranges.py`, which compares ranges with sets.
