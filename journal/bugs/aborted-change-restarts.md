# A delayed request restarted an aborted change

Found by seed 8701318. Two changes were aborted, and a delayed copy of the first request then started its change again, which activated.

**Cause.** The dispatcher remembered only the newest change's request id. A request that joined an open change was not logged at all.

**Fix.** The replicated state and its snapshot map every request id that started or joined a change to that change. A repeat for an
earlier change is refused with `conflict`. A repeated `model apply` with other options also used to restart a prepared change, which
lifted its caps although the network might have been switched. It now changes the options in place.

**Cost.** Up to 140 bytes in each snapshot per request, for the life of the cluster.

**Tests.** `tests/control/model_change/test_requests.py`.
