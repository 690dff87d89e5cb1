# False reports in the seeds

The seeds' runner skips the audit's statistical `false_report` findings. At 629b877, 11 of seeds 0 to 199 had
one. Printing each home's true change beside the head's estimate showed the causes. All figures are from
virtual time, one run each.

| seeds 0 to 199 | before | after |
| --- | --- | --- |
| seeds with a finding | 11 | 5 |
| inaccurate reports | 772 of 3,974 | 586 of 3,978 |
| mean width of the range, per home | 280 W | 391 W |
| mean error of `expected_mw`, per home | 135 W | 132 W |

## Causes and changes

| cause | change | effect |
| --- | --- | --- |
| A lapsed polled home counted as leased once a lease was sent, a poll interval before it fetched it (seeds 54, 70, 91, 104) | it stays a certain lapse until it reports a lease, and its range includes zero | `polled-homes-return`, target -1.5 MW: the true extreme goes from -3.47 MW, with no deviation reported, to -1.72, reported |
| An unreachable cell's earlier fallback had a range of zero width (61) | the same 5% as other lapses | not measured alone |
| 5% of a sum assumes that the homes' errors cancel, which a few do not | 1.5 kW times the root of the unreachable homes' count, an assumed size | not measured alone |
| Old setpoints that opposed the target were left out of the shortfall | the shortfall is at least what `expected_mw` leaves | 0.55 MW instead of 0.04, for a target of 0.3 and a plant at -0.25 |
| A home on a slow link counted as holding the previous round's lease | once offline or lapsed, only its settled lease is certain | `after-infeasible`, target -5 MW: true -8.7 instead of -10.5; outside the range by 1.6 MW instead of 5.1 |
| Setpoints to a gateway that never acknowledged counted as 0 | later estimates count 0.4 of them; 31 of 82 such frames in the seeds had arrived | an overshoot of 0.8 MW instead of 0, for a true 2 |
| An inherited dispatch that nobody retried reported [0, 0] | it is estimated like any other | its range covers its shares |

## What failed

- Using the settled lease for every late home raised the error of `slow-links` from under 0.2 to 1.9 MW. Their
  telemetry is as late as their answers, so an old settled lease is no sign of a lapse.
- Without the gateway's answers as confirmation, cut polled homes were in doubt for their whole lease, and the plant
  withheld the target for two minutes. Their confirmed lease is now at most one poll interval behind.

## Changed checks

- Recovery required `unconfirmed_mw = 0` from 24 s after the repair. With polls every 16 s, homes are truly lapsed
  for up to 32 s, so only the false report passed. A post is now exempt while every home without an offer is polled
  and waiting for its poll.
- `after-infeasible` cannot keep its shortfall within 1.5 or 2.5 MW. Its lapses alone are -7.1 MW, so P4 withholds
  the whole target. It now allows 5.1 MW, bounds the true error, and has its width limit of 24 MW again.

## What remains

The runner still skips these findings. Of seeds 200 to 399, three have one (273, 356 and 372; not diagnosed).

- Seed 7: the lapse change comes from the newest limits that were sent, but polled homes hold older ones.
- Seed 94: the second desk dispatches between the first desk's posts, which the audit does not know of. I inferred
  that from the sequence numbers.
- Seeds 140, 161 and 199, read from their intervals only: reboots and changes of load after the report, while
  reachable homes have no range in open loop; and a true value inside the range but short of `shortfall_mw`.
- Polled homes that fetch a lease within the interval are in the range but not in `expected_mw`. If
  `polled-homes-return` runs to 280 s, 15 reports in a row omit a shortfall of 0.1 to 0.2 MW, which is a finding.
- `after-infeasible` still reports no overshoot at 16 s: late telemetry still shows lapsed homes as leased.
