# One wrong clock removed a desk's targets from settlement

**Found by** the independent tests of the core and the operator's tools. With the posting node's clock 60 or 120 s behind, a row had `requested_mwh` 0 beside the delivered
energy, and every `final_mw` was 0.

**Cause.** `issued_at` came from the node that took the post, and was then read as the time of the majority. A head also trusted its own clock within 2 s of the majority's.

**Fix.** `ReportClock` dates reports, intervals, memberships and rows. The readings' round trips bound the median, and a single clock counts only inside those bounds, plus 0.05 s.
A post's `issued_at` counts only between its token and its arrival. Otherwise the head dates it by the token.

**First attempt.** Dating at once by the stored readings misdates up to 4 s of posts after all clocks step together, as in every virtual run. So the head reads the clocks again first.

**Cost.** A post through a node whose clock is over 0.05 s wrong waits one more round trip between the replicas.

**Test.** `test_one_wrong_wall_clock_moves_no_report_final_value_or_row`.
