# Lapses were dated from the link delay, which departures inflate

**Found by** a trace of `expected_mw` against true power, with a fifth of the homes offline in the realistic field. For a target of 0.15 MW the plant held 0.27 for 28 s,
and `expected_mw` was 0.06.

**Cause.** A home misses the last round that it is sent, so its lease is expected to end earlier by a delay that follows from the mean link delay. That mean comes from the
fraction of homes that acknowledge in time. Homes that have just gone offline do not, so they raised it from 1.1 s to as much as 5 s, exactly when it dated their leases.
Their true expiries were 4.8 s before the last one sent, and the expected ones up to 12.6 s.

**Fix.** The expected expiry uses the least measured delay of the last four rounds, one way and not two. The range keeps the newest delay.

| | before | after |
| --- | --- | --- |
| true less expected expiry, with 97% offline, by shard | 7.8, 1.5 and 7.8 s | 0.2, 0.3 and 0.3 s |
| true power for a target of 0.15 MW, while 1.8 MW lapse | up to 0.27 MW | up to 0.23 MW |

Counting a delay of 0, which means unmeasured, made the lapses of a new cluster 5 s late, and the audit found an unreported overshoot. The remaining lead is about 1.5 s: simulated solar
settles in 2 to 15 s, and the estimate assumes 0 to 15.

That still assumed one missed round for every home. [The meters now date each departure](rounds-after-a-departure.md), and the link delay gives only the age of a token.

**Test:** `test_homes_that_go_offline_do_not_date_their_own_lapses_as_slow_links_would`.

## Still open: round trips as long as a lease

In `after-infeasible`, delays rise to 8 s with leases of 12 s. At 16 s, homes that have lapsed return from a timeout with a status of `LEASED`, which is 8 s old. The estimate of their
lapses is 4.3 MW, for a true 7.3. Neither a reading's age nor the id of the settled lease separates them from homes with a delay of 3.5 s, which hold their leases:
the ages are 7.4 to 7.9 s and 6.9 s. The meters' ratio, which corrects such errors later, has the wrong sign until 24 s, because its readings still show the old setpoints.

A *late* home below has a reading older than half a lease. Errors are the means of `expected_mw` from 16 to 32 s, and from 16 to 64 s. The target is -5 MW.

| option | errors, MW | true power at 20 s | why it was not kept |
| --- | --- | --- | --- |
| none | 1.95 at first | -7.6 | |
| a reading older than 7 s counts as a lapse | 4.4, 2.4 | -8.9 | a range missed |
| the same, without the meters' ratio | 3.2, 3.3 | -2.9 | the plant reversed its sign |
| a late home is not presumed to take a first lease, or new limits | 2.8, 1.2 | -8.2 | no gain at first |
| the same, and the ratio starts from 0 | 1.5, 0.8 | -8.2 | the range was 26 MW wide, for a bound of 24 |
| the same, and `LEASED` is ignored after a timeout and the expected expiry | 1.3, 0.7 | -7.4 | likewise. The overshoot stayed unreported, and the mean shortfall was 11.7 MW |
| `LEASED` is ignored after any timeout, and the ratio is never negative | 2.3, 1.4 | -5.3 | no overshoot, but the plant then fell 1 to 3.5 MW short |
