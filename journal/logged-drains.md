# Drains in the dispatcher's log

**Problem.** Drain flags were a last-writer-wins register on wall clocks. [Each node checked the flags that it could hear](bugs/concurrent-drains.md),
so two halves of a partition each drained two of six nodes, and no drain ended.

| option | verdict |
| --- | --- |
| require a majority of all nodes | a lost half could not be drained |
| **decide in the dispatcher's log** | chosen. It needs that quorum, without which no target is accepted either |
| read the flags only from that log | most nodes have no replica of the dispatcher, and each must know the flags at its start |

So the committed value still travels in announcements, but as one versioned set that nobody else writes. The withdrawal of a drain, its
durability count and the wall clock are gone. A delayed copy of a request is refused by its call id and the head's own clock.

Revocations stay outside the log: they come from the cluster file, only grow, and must work while the revoked node is the head.

**Upgrade.** Stored counts become a set whose version is their sum, which is highest on the node that had heard the most.
