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

**Not covered.** Leases that a later model lengthened, and model version numbers, which repeat.

**Rehearsal.** At Ruvela's size on four separate machines, the backup took 10.6 s and cost no interval. The restore took
6.1 s, and the cluster then waited 88 s for old leases. The sequence went from 25 to 1,046,991, and the operator limit, the
operator log and the history were kept. About 80 s later the baseline was 8,458 MW against 8,633 MW before. During the wait
the status only says that heads are being elected.
