# A test of the stream raced the stream's timeout

**Found by** one run of the suite: `test_stream_includes_reports_that_are_made_while_it_seeks_a_node` timed out.

**Cause.** The test started its sleep of 1 s before the stream started its timeout of 0.5 s. A stall between the two reverses their ends, and the stream then starts after the test's reports.

**Fix.** The test lets the stream start first. Its times and assertions are unchanged.
