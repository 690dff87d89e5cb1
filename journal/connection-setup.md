# Accepting and dialling

## Idle connections

**Problem.** The API counted a connection only after its TLS handshake, and uvicorn accepts without a
bound. Connections that never start TLS took every file descriptor. The next redial created its socket
outside its `try`, and the node exited.

**Choice.** Both ports share one accept loop, which holds at most 512 handshakes for 3 s each and
evicts the oldest. Refusing the newest would lock out the desk. A shorter handshake timeout alone bounds
nothing, because the count is then the arrival rate times the timeout. Each pool is also capped at an
eighth of the descriptor limit. Reading the code showed one more fault: with a hard limit under 8,192, the
soft limit was not raised at all.

Three nodes with 600 homes on loopback, a descriptor limit of 8,192, 8,500 idle connections to each API
port, and a target every 0.25 s for 20 s. One run each, on a shared 32-core machine:

| | peak descriptors of a node | slowest status call of a new client | slowest dispatch |
| --- | --- | --- | --- |
| 0.2.0 | 8,192 | 5.6 s | 0.20 s |
| shared accept loop | 540 | 0.26 s | 0.11 s |

No node of 0.2.0 exited in this run, since that also takes a redial while no descriptor is free.
`tests/runtime/test_descriptor_limit.py` forces one. A first run showed no harm at all: the shell's limit
was 20,000, and a node held 8,525 descriptors. The systemd unit sets 8,192.

## Host names

| fault | cause | now |
| --- | --- | --- |
| DNS slower than 0.5 s never connected, and logged nothing | the lookup ran inside the connect timeout | it has no timeout; the last result is used while it refreshes; failures are logged |
| an IPv6-only name exited with 2 | the family was guessed from a colon in the name | the family is the resolved address's, and every address is tried |
| one DNS failure at start exited with 2, which is never restarted | it counted as bad input | 10 s of retries, then status 1; likewise for an interface that is not up yet |
| a name that maps to 127.0.1.1 listened on loopback only | Debian's `/etc/hosts` | such a name listens on every interface |

Listening on every interface for any name would take DNS out of the start altogether. It was rejected
because it would expose the ports of existing hosts with several networks. Lookups run on daemon threads,
one per name, because in a shared pool slow names would delay the others.
