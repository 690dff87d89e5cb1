# A town's day in virtual time

The aim was 21,600 dispatches for 30,000 homes in 5 minutes, which is 12.5 s per simulated hour, on
the unchanged control code with three replicas, the real log and the audit.

With live settings an hour takes 37 to 46 s. Three settings differ in a *study*, which is a scenario
of more than an hour. Each row undoes one of them. These are CPU seconds per simulated hour, from
200 s at 10:00, in three alternating runs on a busy shared machine:

| Settings | Runs |
| --- | --- |
| study | 20.5, 12.9, 15.2 |
| heartbeats every 50 ms instead of 4 s | 34.8, 21.2, 28.3 |
| physics every 0.5 s instead of 4 s | 30.7, 19.1, 26.9 |
| one shard per node instead of one in all | 28.0, 19.7, 25.1 |
| all three undone | 44.8, 46.3, 37.2 |

A study in which a node fails keeps the live heartbeats and shards, since they decide the outcome.

Two whole days took 394 and 374 s, so the aim is missed. The remaining profile is flat: about 118 steps
per interval, and no function above 4% of the time. The cell's envelope refresh takes 16%, the
feeder's 6%, the fleet with its audit about 25%, and replication and the driver most of the rest.

Not tried: a single replica, or a stub in place of consensus. Either would be faster, but a study
would no longer run the code that the cluster runs.
