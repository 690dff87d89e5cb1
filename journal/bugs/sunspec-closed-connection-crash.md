# One device that closed its connection ended the SunSpec gateway

**Found by** the independent test of the gateways. Every home lost its lease, and a restarted gateway crashed again.

**Cause.** uvloop's transport has no socket once the peer has closed, while pymodbus still says that it is connected. That `AttributeError` left the home's task, and all homes share one task group.

**Fix.** A missing socket is a device error. Any other exception in a session, a read or a write now takes only that home offline, until its devices reconnect. Their timers end its settings meanwhile.

**Test.** `tests/gateways/sunspec/test_isolation.py`.
