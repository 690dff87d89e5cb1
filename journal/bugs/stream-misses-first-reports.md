# `stream_reports` skipped its first reports

**Found by** an independent test of the API. With the first node paused, a stream without a cursor yielded reports 2 and
3, and not 1.

**Cause.** The node that first answered chose the start, 2.2 s later for each stalled node.

**Fix.** The client first fixes the cursor with a hedged read. If that takes over 0.5 s, as in an outage, it asks for
the newest report issued before the call.

**Cost.** One read. After a slow start, a client's clock error moves the start by as much.

**Test.** `test_stream_includes_reports_that_are_made_while_it_seeks_a_node`.
