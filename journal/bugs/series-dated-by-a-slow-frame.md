# One slow frame shifted a gateway's series by 2 s

**Found by** seed 91000869 with resources: a final range of -2.4 to 1.1 kW for a true 2.2 to 3.7.

**A wrong guess** was the simulator's baseline after a lapse. The counters were true, but of another time.

**Cause.** A new head uses a series only from a frame that echoes its own lease. It also discarded the clock offsets of the earlier frames, one of which had
taken 0.06 s. The first echo took over 2 s, and dated the series alone.

**Fix.** Every frame bounds the offset, because a frame can only be late.

**What remains.** If every frame to a new head is slow, the series is late by the fastest. A bound from the other side needs a token of the head in `Poll` and `Telemetry`.

**Test.** `test_fast_frame_dates_a_series_although_it_precedes_the_first_lease_of_the_head`.
