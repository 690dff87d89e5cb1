# Relay around a failed link

## Problem

A head that had a quorum but could not reach another head [handed off](partial-partitions.md). That solved a routing problem by greedy
moves, and had three known faults. With five replicas the search had local minima, and leases lapsed. Heads followed a flapping link. And a cut
between two of three sites emptied one healthy site, which overloaded the other two.

## Design

Every heartbeat reports its sender's silent and bypassed links. The source of a message finds the shortest path in those reports, and names it in
the message, so no message loops. A link is silent halfway to the failure timeout, so a peer stays reachable and no election or seal starts.

| choice | rejected, on paper | why |
| --- | --- | --- |
| reports in heartbeats | flooding them | a dead node would cost N³ messages |
| link state | probes through every relay; distance vectors | a dead node would be probed for ever, or counted to infinity |
| only heartbeats until one has arrived by a relay | all messages as soon as a link is silent | every stall of a busy node would reroute and reorder its log entries |
| a third site first | any relay | a neighbour in the same site notices the same cut up to 0.3 s later |
| the end of a bypassed connection suspects nobody | passing it on | the transport closes every cut link after 3 s. A death behind a cut is noticed by timeout |

After a new connection, only heartbeats pass until both ends have checked one. So a resumed snapshot cannot vote by way of a relay.
A path with a revoked node is dropped.

## Measured

Virtual time, one run each. The old design is d9340e28.

| fault | moving heads | relay |
| --- | --- | --- |
| two of three sites cut, at 80% load: intervals lost of 8 | 5 (measured at 0.5.0) | at most 1 |
| five replicas, four or five failed links | leases lapse | none lapses |
| a link down for 2 s in every 4, for 20 s | 10 moves | none |

Live, with `benchmarks.live_faults --homes 30000 --feeders 18 --warm-up-s 12 --faults none site-cut`: 9 nodes and 18 feeders on a busy machine.
The designs alternated. The figures are kB/s that all nodes sent, for seeds 1 and 2.

| design | no fault | sites cut | reports with an unavailable cell; lapses |
| --- | --- | --- | --- |
| moving heads | 455, 414 | 385, 353 | 0; 0 |
| relay | 457, 426 | 486, 446 | 0; 0 |

The relay adds 5 to 6% to the traffic without a fault, with 355 forwarded messages a second. Moving heads sends 15% less, because a third of
the replicas get no entries. So the relay also keeps three copies of every entry. Heartbeats dominate at this size. For a large grid, a third of the
traffic between sites would cross twice, which is an estimate.

Seed 2 was on target in all 24 intervals with both designs. Seed 1 had 13 and 8, while its polled homes' first limits still grew; that difference was not traced.

One later run of the same size played five faults, with seed 2 and nodes at 8 to 28% load. It lapsed no lease, and every report was timely and complete.
A killed head, a lost site and the cut cost no interval on target. Fsyncs of 0.5 s and a loss in a model change cost one each. Its cut, which followed the lost
site's return, sent 786 kB/s. Its longest steps took 103 to 172 ms of wall time on a machine with more processes than cores.

## Kept

The relay. It deletes four costs and one timer of `connectivity.py`, about 55 lines, and adds 230. A head still moves for a lost gateway, a slow quorum, a missing
model or overload. A lossy link that passes its heartbeats is not bypassed.
