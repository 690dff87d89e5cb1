# A faulty or stolen gateway

## Frame rate

**Problem.** A node read a gateway's frames as fast as they came. `benchmarks/gateway_flood.py` replaces
one of Ruvela's three fleets with a mock that sends to every node without pause. One run each, on a
shared machine, as dispatch p50 and CPU per node:

| the mock sends | no limit | token bucket |
| --- | --- | --- |
| 2 keepalives a second | 30 ms, 22% | 29 ms, 22% |
| keepalives | 255 ms, 101% | 29 ms, 30% |
| change notices | 42 ms, 100% | 30 ms, 31% |
| 2 telemetry frames a second | 520 ms, 14% | 519 ms, 14% |
| telemetry | 710 ms, 64% | 520 ms, 33% |

I expected frames with content to be the worst. Keepalives were: the frame reader skipped a whole buffer
of them in one call. It now returns each, and each costs a token. I also took the 520 ms for a failure
of the limit, until the slow control showed the same. That mock reports but never acknowledges, and the
delay equals one retry period.

**Considered, not built.**

- A fixed rate. It must admit several 0.5 MB acknowledgements per shard every 20 ms, which is already
  enough to occupy a node.
- A share of CPU time. A descheduled node would charge its own stall to the gateway.
- Closing at the first excess. The gateway would count as disconnected at different times on different
  nodes, and heads would move back and forth.

**Choice.** The protocol is request and answer, so each frame that a node sends adds tokens for 20
answers of its size, on top of 500 a second. A deficit pauses reading, also in the middle of a buffer.
After 3 s the connection closes, or megabytes of socket buffer would delay a recovered gateway for minutes.

No frame was throttled with 3% of homes offline and back-to-back dispatches: a town at 2% loss (one
every 31 ms), a town at 20% loss with delay and duplicates, Ruvela behind one fleet, and `national` on 6
nodes and 6 fleets. The last run was short of CPU, and finished only 8 dispatches.

## Revocation

A node is revoked by id, but a gateway's id and cells are fixed. A list of serial numbers would need
every certificate ever issued, and renewal overwrites them. A cut-off date depends on the operator's
clock. So a certificate has a generation, and the cluster file has each gateway's lowest valid one.
Nodes accept higher generations, which lets the gateway restart first.
