# One gateway's undecodable telemetry moved the head, and curtailed another gateway's cell

**Found by** an independent test of the wire protocol, which sent `load_w` as `float32`. The cell head moved five times, and the export limits of the
other gateway's cell fell from 63 to about 22 kW for 100 s.

**Cause.** Only the head's node polls, so only it got the frame and closed the connection. It then counted its link as down, and handed the head
over. The fault followed the head.

**Fix.** A gateway's frame whose four common fields decode is dropped, as one with a wrong length is. Any other protocol error still closes the
connection, but the link counts as up for 3 s, in which the gateway can dial again. Both raise an alarm with the reason.

**Cost.** A link that really fails just after a protocol error keeps its head for 3 s longer. In the same test no head moves, and the limits stay at 64 kW.

**Tests.** `test_gateway_frame_with_a_wrong_array_type_is_dropped_with_an_alarm`, `test_gateway_has_time_to_redial_after_a_protocol_error`.
