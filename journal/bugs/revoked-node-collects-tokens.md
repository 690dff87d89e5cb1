# A revoked node could collect new tokens from `curl` and browsers

**Found by** the work on token rotation, which recorded it.

**Cause.** A client's `ca.pem` still trusted the revoked certificate, and a bearer token is sent before the server proves more.

**Fix.** A revocation signs the operator's `ca.pem` again, with the same key and a name constraint that excludes each revoked
node's subject. Standard path validation checks that, and every other certificate stays valid under both files, so the rolling
restart is unchanged. `curl --cacert` refused `node-3` with "excluded subtree violation", and accepted `node-2` and `node-30`.
No browser was tried.

An open console also kept the revoked node's URL. It now reads the revoked ids from the token, as the Python client does. Peers'
connections close when a certificate expires.

| rejected | reason |
| --- | --- |
| a signed revocation list inside `ca.pem` | tried: `curl --cacert` ignores it, and refuses only with `--crlfile` |
| a new authority at each revocation | a client with the old `ca.pem` would then trust only the revoked node |
| excluding the DNS name `node-3` | it can be another node's address |
| signed requests or client certificates | they break every program that sends a bearer token |

**Limit.** The client must take the new `ca.pem` with its new token. One that changes only its token sees the same handshake from
the revoked node as before, so no change to the remaining nodes can stop it.

**Tests.** `test_standard_tls_client_refuses_a_revoked_certificate`,
`test_standard_tls_client_accepts_the_other_nodes_after_a_revocation`, `test_token_is_not_sent_to_a_node_that_it_lists_as_revoked`.

**Cost.** One more file to give to each desk after a revocation.
