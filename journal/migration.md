# Opening the directories of 0.1.0 and 0.2.0

## Problem

Their cluster file described the grid, and every node derived the model from it. Nodes now load
compiled bundles. Their defaults were never logged either: each release computed them, and real
gateways got them in a manifest, so a home may hold the default of either release.

## The logs

| option | outcome |
| --- | --- |
| replay every old log, and write a snapshot in a new format | not built: replicas differ in what they know to be committed, so it needs a consensus of its own |
| keep every old entry decodable, and replace only the cluster file | chosen |

The first model version gives each element its old position as its id, and has the old shards. So the
old ledger images, derates and reports are valid unchanged, and the one atomic rename of `cluster.toml`
is the whole commit. A test fails each write in turn and repeats the command.

The model is compiled once, in the operator's directory, and copied to the hosts. If each host compiled
its own, different processors could round a coefficient differently and disagree on the digest.

## The old defaults

| option | outcome |
| --- | --- |
| keep both releases' default computations | not built: two dead copies of the calibration and the solver |
| take the lowest lease in the log | unsafe: a gateway may hold a 0.1.0 manifest under a 0.2.0 log |
| charge the ceiling of both computations: the ratings, up to the configured default | chosen |

The ceiling overcharges a home until it acknowledges a new default. In a test with a 3 kW ceiling, the
online homes were back on their exact defaults, and above them in their leases, while a cut-off cell
stayed charged through a failover. The flag is in the model index and not derived from the log,
because a group that has lost its disks still has homes with old manifests.

## Failures

Directories written by both releases found two faults that no synthetic fixture would have. A node's
old `identity.toml` has a key that the new struct refused. And a stored network's fingerprint had changed,
because it covers arrays that were added since; the migration no longer recomputes it.
