# A CSIP-AUS gateway outage replaced a client's default with 0 W

**Found by** an independent test of gateway restarts, with an outage of 1.3 poll intervals. The client's next poll found no control
and a default that allowed no power.

**Cause.** A home whose last poll is over two intervals old is offline, and gets no lease. A new process took defaults only with
leases. Heads also send defaults only if a leased home reports another, and a restarted gateway reports the stored ones.

**Fix.** The gateway sets `needs_defaults` while any polled home has had no lease in this process, and heads then send all defaults.
Such a home takes its default from the newest round. That round is committed and answers a token of this process, so its defaults are
charged, and are not older than any that a previous process acknowledged. The gateway waits for it before it serves clients.

**Rejected.** Serving the stored default: an old copy of the file could raise one whose lowering was acknowledged.

**Cost.** Two more arrays in each `Envelopes` while a home is offline since the start.

The home still spent that poll on its default, until the gateway [held the poll](../csip-aus-evidence.md) for a lease.

**Tests.** `test_outage_of_under_two_polls_keeps_the_default`, whose model of a head now answers `needs_defaults`;
`test_defaults_of_offline_homes_are_sent_on_request` shows that real heads do.
