# Late shares miss their report, or are predicted for too late a time

**Found by** the benchmark of takeovers. After a site's loss, a new dispatcher head sent its shares with a cutoff of 0.5 s, and its report lacked all 1,800 cells.

**Open.** Shorter takeovers make late shares rarer. There are two causes, both in `control/cell/dispatch_loop.py`:

1. A head waits 0.4 s for slow homes, whatever its cutoff. Shares that arrive under 0.4 s before it have no outcome.
2. It predicts the change for 4 s after its own setpoints, and not for the end of the desk's interval. With shares 1.4 s late, `delivered_mw` of a large step
   overstated the truth by 7 to 10% in four seeds, and one range missed.

**The fix that was tried.** The first cause must not be fixed alone: with shares 1.7 s late, all four ranges then missed.

- In `_send_outcome`, end the wait at `cutoff_s - retry_s / 2`, but no earlier than `retry_s / 4` after the setpoints.
- Start the interval of shares that are no correction at `min(now_s, cutoff_s - report_cutoff_s + max(report_cutoff_s / 4, retry_s))`, where they are accepted, resumed and restarted.

With both, every report up to 1.7 s had all cells and a true range, and overstated by at most 7%. Timely shares were unchanged.

**Why it is left out.** `test_heavy_overload_costs_no_lease` then lost 3 leases in its model change at twice the capacity. That case has no margin: without the fix,
it loses 21 at 2.05 times. The late leases are the first after the activation, for which a changed shard needs two samples and a grant. Shorten that first.

**Expected failure:** `test_report_of_late_shares_has_every_cell_and_a_true_range`.
