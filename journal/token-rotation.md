# Replacing tokens and revoking nodes

**Problem.** The documented rotation had never run as a whole. After `rekey --tokens`, `client.json` had
the new token and every node the old ones, so `wait` exited with 2 after the first host. Each restarted
node then refused the desks. And after `--revoke-node`, a desk with its old URL list sent the new token
to the revoked certificate, which its `ca.pem` still trusts.

The options below were compared by reasoning; only the chosen ones were built.

| for rotation | verdict |
| --- | --- |
| nodes accept the old tokens until a second command retires them | a second rolling restart, and a script written for 0.2.0 would leave the old tokens valid for ever |
| nodes reload `tokens.toml` when it changes | with no overlap, copying the directories would lock every desk out at once |
| the previous token in `client.json` | that file is copied to desks with only `token` replaced, which would give them an `operate` token |
| **old tokens expire at a stated time** (kept) | one restart; it depends on wall clocks, so tokens with no overlap are not written to the hosts at all |

Gateways restart first, so the first `wait` runs while no node knows the new token. Commands therefore
fall back on the previous tokens in the operator's `secrets/`, after a 401 from every reachable node.

| for revocation | verdict |
| --- | --- |
| a revocation list in `client.json`, or a new authority for the API | useless for the desk in question, which replaces only its token |
| clients fetch the list from the cluster | the first node asked may be the revoked one |
| **the token lists the revoked nodes** (kept) | it cannot be separated from the secret that it protects. The client checks it inside the TLS handshake. `curl` and browsers do not |

Certificates were all issued for exactly two years, and nothing reported that. They are now 3 days apart
by process, over 60 slots, with a metric. Staggering alone is weak: an established connection outlives
its certificate, so the first sign may still be a later reconnection.

`tests/runtime/test_runbook.py` runs the procedures on copies of the host directories. The earlier test
ran hosts inside the operator's directory, where `grow` rewrites every cluster file. That hid the fact
that a restarted gateway knew only its original nodes. Gateways now store announced nodes, and a running
desk learns them from the status.

Its third run found a race. `drain` was refused for too few reachable nodes about 0.1 s after the
replacement had started, although a status already showed that node as up. Nodes' views differ for a
few heartbeats, so the command now retries that refusal for 2 s. The test is unchanged.
