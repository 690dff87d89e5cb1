# Survivors share a dead node's heads

## Problem

Timeouts count each observer's ticks, and a busy node ticks less often. So one survivor timed out first, campaigned for every group of the dead node in
the order of its ranks, and the other granted each vote. Two survivors had 8 and 4 cell heads where the placement gives 6 and 6. No head moves to a busy
node, so that lasted.

## Options

| option | result |
| --- | --- |
| refuse a pre-vote until the voter's own timeout | not built: every failover would take as long as the slowest voter's timeout |
| **a voter that would grant it suspects that leader too,** and campaigns for its own groups in the same step | 6 and 6 in all four loaded runs |

Virtual time, 12 shards on 3 nodes at 1.5 times their capacity, with node 1 killed: 2 intervals of 8 lack a cell. Release 0.5.0 lost 5. This run also has
[actuation's own deadline](actuation-deadline.md); a prototype of this change alone lost 3.

## Not solved

If every node suddenly becomes four times too slow, they suspect each other before their timeouts adapt. In one run, one node then led 8 of 12 shards.
Returning heads to a preferred node that sheds less did not help, because all three shed everything.
