# A node with slow links took the heads back

Found by a check of clients' records against the promises. With 0.35 s of delay each way on the links of the dispatcher's node, 18 of 20
intervals were off target, at -5 MW for a target of -1. Cutting those links cost none.

**Cause.** Heads returned to any reachable preferred node. There, commits used up the request's time, and shares missed their cutoff.

**Fix.** Heartbeats already echo the receiver's clock, which gives each link's round trip. A link is slow after 20 round trips and 1 s
above 0.25 s, until one is below 0.125 s. A node declines each group whose quorum needs a slow link, so the head moves to a replica that
has a fast quorum. If none has, the head stays.

**Failed attempt.** Raw round trips also moved heads between overloaded nodes. Both nodes' announced stalls are now deducted, and a link
does not become slow while either node sheds work.

**Cost.** The other nodes run the slow node's heads.

**Test.** `test_heads_leave_a_node_with_slow_links_until_they_recover`.
