# Hedged requests in the client

**Problem.** A frozen node neither answers nor closes its socket. The client prefers the
dispatcher's head, so the node that matters most is the one it talks to. A per-attempt timeout
cannot be short, because a healthy dispatch may take until the 2 s cutoff.

**Choice.** Keep the first attempt open and send the same request to one more node after each
delay. `request_id` makes duplicates harmless, and `client_sequence` refuses one that surfaces after
a newer target.

`benchmarks/api_failover.py`: 3,000,000 homes, 6 nodes, shared 32 cores, SIGSTOP to the dispatcher's
head 5 ms into the request. Post to report, three alternating runs:

| hedge delay | seconds | result |
| --- | --- | --- |
| none | 4.00, 4.00, 4.00 | timeout, outcome unknown |
| 0.5 s | 0.55, 0.52, 0.52 | 100% delivered |
| 0.15 s (kept) | 0.36, 0.40, 0.30 | 100% delivered |

At 0.15 s the second attempt is waiting before the cluster has recovered, so a shorter delay should
only add duplicates.

**A mistake.** The first version hedged every POST, since a derate is idempotent. It is not
commutative: a copy that waits in a frozen node can restore a rating that an operator has since
reduced. Operator commands now go to one node, once. Seeded simulation then found the same race in
the nodes' own retries, so a derate also carries the `rating_version` that it replaces.

**A second mistake.** Any 4xx ended the whole request. With new tokens on one node and a dispatch of
0.5 s, the hedge's 401 arrived first, and the desk was told that a delivered target had been refused.
A rejection describes one attempt, not the request. Now a 401 moves on to the next node, and no
rejection of a write is raised while another attempt is open or has an unknown outcome. A 409 is the
exception, because it comes from the head. Sending every 4xx on to all nodes would be simpler, but one
invalid target would then cost a request per node, and 4 s if any node is frozen. The report stream, the
choice of node for operator commands and the console's client had the same fault.
