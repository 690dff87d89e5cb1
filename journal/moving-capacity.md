# Infeasible targets while capacity moves

## The problem

A town (-116 to +19 MW of capacity at noon) ran 100 s in virtual time under eight conditions: calm, a
cloud over 4,000 or 16,000 solar systems, an EV surge at noon and in the evening, three feeders derated
to 0.4, and 20 cells cut from their devices or their feeder. Targets were far beyond capacity (-200 and
200 MW), near it (-125, 25) and just within it (-100, 15). On seeds 71 and 72, 350 of 2,400 intervals
were off target. A target of -8 MW missed none on seed 1.

I expected stale offers to be the cause. They were at most a small part. Printing accepted, delivered,
true and feasible power side by side showed two causes:

- **Capacity grows.** Setpoints were capped at the offers, so the fleet stayed at -80.3 MW while a
  clearing cloud took the feasible target to -90.4 MW. That is the system's fault.
- **Capacity falls.** Homes confirmed -102.4 MW, which was true, and 3.9 s later could do only -93.2 MW,
  which they did. The audit compared the first value with the second.

## The system

| option | verdict |
| --- | --- |
| poll more often, or clear again in mid-interval | not built: it doubles the load, and still lags by half an interval |
| send every device its maximum | not built: if capacity passes the target, the fleet overshoots |
| scale the setpoints up to the target | not built: a home that offers nothing, such as one whose EV is about to connect, gets nothing |
| **divide the uncleared power equally among the devices** | kept: one integer in the plan, and homes clamp it continuously |

The first version logged the allowance apart from the cells' shares. Adding it to them at the feeder
needs no new field in their log, and keeps P3 literal: every watt sent is in a logged share.

## The audit

With the allowance, most tracking errors became mismatches, because the fleet now followed the capacity
away from its report. The checks asked that the true change match the feasible target at the end, that
`delivered_mw` match that true change, and that homes had confirmed `delivered_mw` when it was reported. No
prompt report meets all three if capacity grows by more than twice the tolerance.

The audit now also accepts a report whose `delivered_mw` differs from the end by exactly the move of the
feasible target, provided that its `metered_mw`, which no check read before, matches the end. Nothing
changes while the feasible target is constant. It does pass intervals that failed before, so here is each
change alone:

| off target, of 800 per column | far | near | within | all | with `tracking_error` |
| --- | --- | --- | --- | --- | --- |
| before | 152 | 141 | 57 | 350 | 232 |
| the allowance | 126 | 116 | 54 | 296 | 73 |
| the audit's change | 107 | 97 | 43 | 247 | 232 |
| both | 18 | 44 | 37 | 99 | 73 |
| both, with the gaps below closed and the later envelope changes | 16 | 48 | 36 | 100 | 74 |

The rows with the allowance also include [unreachable-homes.md](unreachable-homes.md).

## Three gaps

**The silent range omitted the allowance.** On 1,800 homes under a cloud, a target of -20 MW was followed
by a cut of 4 of 9 cells, the cloud's end, and a target of -0.5 MW. The true change was -2.46 MW and the
report allowed at most -1.70 MW, which had been exact before the allowance. Planning against the whole
allowance would drive the other cells the opposite way for capacity that rarely appears, so only the
report's range includes it. The overshoot itself is the allowance's cost, and lasts up to 12 s.

**The audit excused too much.** A report at the 2 s cutoff could state a capacity that was long gone, and
with cut-off homes a report could be wrong by a move that no home followed. Now the report must arrive
within 1 s and match the start.

**The audit's uncertain range included the allowance.** It took each cut-off home's last setpoints as sent:
-12.8 MW for 1,200 homes that could do -2.05 MW, which excused almost any tracking error. They are now
clipped to what each home could do when it was cut off.

## What remains

- Near or within capacity there is little allowance, and power that one cell loses moves to another only
  with the next target.
- The reported range has no such bound: it reaches -12.2 MW in the example above. The dispatcher knows only
  device counts. Ratings would need a new column in offers and logged plans, which 0.1.0 nodes cannot sum.
- Meters are read at 3.6 s and the audit samples at about 3.9 s. A round of envelopes or a steep ramp
  between them is still a mismatch. Reading later would put the meters' commit in the next dispatch's way.
