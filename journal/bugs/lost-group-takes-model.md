# The loss of one shard's replicas lost the model

**Found by** an independent test of operations, on real processes. After a model change, three of five nodes lost their disks.
140 of 600 homes never got a lease, `backup` and `model` failed, and `wait` passed.

**Cause.** A new bundle went to two random nodes and to its shard's replicas, which could be the same three. `status` did not ask
whether a head had its model.

**Fix.** Every node fetches every file of a proposed and of the active model, four at a time, also after a disk loss or an upgrade.
A node counts toward a change only once it has them all, and a majority of the nodes with replicas must. Nodes announce the groups
whose files they lack, which `status` calls `degraded`, so `wait` waits.

**Limit.** A stored file is verified only when it is loaded or received, so a damaged spare copy counts as present.

**Tests.** `tests/control/model_change/test_file_copies.py`. The original script waits for a file that only one shard's replicas have, which
no longer occurs. `checks.model_changes.lost_shard` requires every file on every host, and then causes the same loss.

**Cost.** Each host stores and receives the whole of each change, instead of its shards' part.
The time of a large change was not measured.

## Regression: the loss of a site blocked every model change

**Found by** an independent test of operations, on real processes, with four nodes on three sites. After the loss of the site with two, every
group served, but each change aborted with "too few nodes got its files".

**Cause.** The required majority counted nodes that were down.

**Fix.** A change also proceeds once every reachable node with a replica has its files. Each group still needs its head and a majority
of its replicas. The other nodes fetch the files when they return.

**Test.** `test_change_is_activated_after_the_loss_of_a_site_with_half_of_the_nodes`.
