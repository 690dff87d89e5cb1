"""What a cell head knows of each home, and the estimate of those that it cannot reach.

arrays        per home: what was sent and acknowledged, the lease, and the last reading
record        their only writer
lease_series  which homes do not keep the leases that they are sent
usual_lapses  which offline homes' lapses are baseline, because they are at the usual rate
weather       how a home's last reading has moved, by its online neighbours
returns       which returning homes get their first lease only after the present interval
restarts      which polled homes have probably restarted, by their direct neighbours
memory        what a head logs, and every head starts from
estimator     from that evidence to an estimate per cell
"""
