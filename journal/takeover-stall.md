# The stall of a takeover

**Problem.** At Ruvela's size, a report took 0.5 to 1.2 s after the loss of a head, and once 3.4 s. The times
looked like a timer, but virtual time showed none: 4 ms for a kill, and at most 0.42 s for a pause or partition.

A trace of every slow step on a real node showed serial work. For one shard of 300,000 homes, in ms:

| step | before | after |
| --- | --- | --- |
| build the head, with 22,000 page faults | 109 | 81 to 229 |
| the gateway answers the first poll | 67 | 30 to 43 |
| validate it, and build the valid ranges | 67 | 45 to 50 |
| from there to the first offers | 80 | 41 to 47 |

## The long tail

That work sends no heartbeat, and can exceed the failure timeout of 0.3 s. The logs showed heads that stopped on
healthy nodes. To test that, I paused a virtual node for each cell head that it built, in 240 random faults:

| pause (s) | 0 | 0.1 | 0.2 | 0.35 |
| --- | --- | --- | --- | --- |
| median, slowest report (s) | 0.26, 0.42 | 0.38, 0.64 | 0.50, 0.77 | 0.85, 2.11 |

Above the timeout, every successor is deposed in turn, and only the report's cutoff ends the wait. With a new
dispatcher head's second of waiting for offers, that would be the 3.4 s. I did not reproduce that figure live.

| option | verdict |
| --- | --- |
| a longer timeout everywhere | delays every failover |
| heartbeats from a thread | would hide a stuck event loop; not built |
| **announce the stall** in the heartbeat that carries the new claim | chosen. It leaves one commit before the head is built, and is in proportion to the homes |

## The median

Two changes gave the table's last two rows: fewer temporary arrays in the valid ranges, and priority for a new
head's first task. Each figure is from one or two traces on a busy machine.

Page faults are most of the rest. Touching 100 MB took 0.09 s, and 0.44 s with huge pages. A resident heap reserve
of 450 B per home cut one takeover's faults to 4,700 and its report to 382 ms, against 408 to 648 ms. It raised
peak memory from about 2,440 to 2,683 MB, and memory is further from its goal, so I dropped it after that one run.

**A takeover remains twice as slow as in 0.2.0.** With 900,000 homes on 3 nodes, alternated, at a load of 30 to 46
on 32 cores, in ms:

| dispatcher's node is | 0.2.0 | now |
| --- | --- | --- |
| killed | 267, 255, 276 | 648, 531, 408 |
| partitioned one way | 495, 336, 337 | 919, 776, 625 |

Narrower arrays in the head would help most. A poll sent before the head is built would save its second row.

## One head per step

The design says that a takeover allocates nothing large. For 250,000 homes on an idle EPYC core, three builds each:

| heap | CPU time to build a head | new resident bytes a home |
| --- | --- | --- |
| trimmed | 33 to 38 ms | 409 to 418 |
| with a resident reserve | 19 to 22 ms | 20 |

So the reserve gains 14 ms for 100 MB a shard, or 600 MB for Ruvela on three nodes. I left it out again. The harm was the number of
heads in one step: [on one core](one-core.md), eight of them stalled a node for 4.9 s, which closed its connections and
passed all eight to the next node. A node now sends its output, and waits 50 ms, after each head of over 50,000 homes and phases. The next such start
moved no head, and took 70 s against 105.
