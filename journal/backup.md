# Backup and restore

**Problem.** After the loss of every disk, reports and history were gone, sequences repeated, and the operator had to
time the wait for old leases.

| copy | verdict |
| --- | --- |
| the nodes' files | segments are reused while they are copied, and it needs a shell on each host |
| views from the API | a second format for each kind of state, and 2,600 pages for 30 days of reports |
| **each head's checkpoint** | chosen: it is already a stored format, and the reports are already compressed segments |

No cut across groups is needed. Dispatch state expires, and the dispatcher is read last, so it has every sequence. Only
operators' changes must agree, so the copy repeats if the operator log or the model changed meanwhile.

**Restore adds no rule to the nodes.** A group whose log is behind its high-water mark already waits out the leases and
skips 1,000 epochs. `restore` only writes the marks. A fixed skip fails for a backup older than 46 days, and for one that
is restored twice. So the marks grow with the backup's age, which is the only use of a wall clock. Gateways remain a
second guard for the cells' epochs.

**Defaults.** The backup's own defaults are not a bound, because a later model may have raised them. A home is charged
its ratings until it acknowledges a new default, so an offline home costs its cell that much.

**Longer leases.** A later model may also have lengthened the leases, and the backup cannot say by how much.

| option | verdict |
| --- | --- |
| wait for the longest lease that any model allows | over a day without control |
| an option for the wait | wrong whenever the operator forgets it |
| **the charge of the ratings** | chosen. Only an acknowledgement releases it, and that lease has replaced the old one |

We had listed this as not covered, which was wrong. A test now restores a backup with 48 s leases while offline homes hold
leases of 600 s. Four expiry times later, the cell and the feeder still charge those.

**Model versions** repeated. Gateways cache a register by its version, and a home that has moved refuses a lower one for good.
Skipping only at the next change would leave that home without a lease until then. So `restore` renumbers the model itself,
by the bound on epochs, since each activation starts one. A day-old backup of version 2 becomes version 8,643.

**Not covered.** Homes that were added after the backup are in no ledger until that model is applied again, and their ids repeat.

**Rehearsal.** At Ruvela's size on four separate machines, the backup took 10.6 s and cost no interval. The restore took
6.1 s, and the cluster then waited 88 s for old leases. The sequence went from 25 to 1,046,991, and the operator limit, the
operator log and the history were kept. About 80 s later the baseline was 8,458 MW against 8,633 MW before. During the wait
the status said `electing`. It now says `recovering`, with the remaining time. `waiting` would have been wrong, because
`cellvpp recover` acts on groups in that state.
