# A restarted CSIP-AUS gateway invented its homes' state

**Found by** an independent test of the gateway, in three forms. Clients that polled before the first lease dropped to 0 W, and
ten reports showed no shortfall. Defaults were reported as 0, so the plant gave 19 kW for a target of 10. A client that had been
gone for long was online.

**Cause.** The start counted as a poll of every registered client, and all other state began at 0. A poll that found no control
was not reported, and the head would not have ended the fetched lease for one.

**Fix.** What each client has fetched and reported is stored, and restored for telemetry. A home without a recent stored poll
is offline. The gateway accepts connections only once its online homes have leases. A poll without a control ends the previous
one, at the gateway and at the head.

**Rejected.** Serving the stored default: an old copy of the file could raise a default whose lowering was acknowledged.
Holding a request until its lease arrives: an aggregator would wait seconds for each of its homes.

**Cost.** One unsynchronised SQLite write per request for a device. With the checks of readings, `benchmarks.csip_aus_polls`
fell from 154 to 137 polls per CPU-second with handshakes and 6 requests, and from 1,090 to 606 on an open connection (one run
each, on a loaded machine). A start takes one lease round longer. Once at the upgrade, each client spends one poll interval on its
default.

That first fix caused [another bug](outage-drops-default.md).

**Tests.** `tests/gateways/csip_aus/test_restarts.py`, `test_poll_that_finds_no_lease_ends_the_fetched_one`. The py20305 test now
waits for the `started` line, which is no longer the log's first.
