# `recover` and `status` used the first cluster file

**Found by** two independent tests, of the log and of the runbook.

| how it showed | cause | fix |
| --- | --- | --- |
| after a restart, "there is no node 3" for a lost node that `grow` had added | only the cluster file and connections named nodes | the configurations in all announced logs do too |
| `status` named no missing node, or the wrong wait | a headless group without a local replica was described from its first placement | from the most advanced announced log |
| one replica of three was `healthy` | the size of the configuration was never compared | it is `degraded` |

Such a node has an empty `url` and `site` in the status until it connects.

**Tests.** `test_restarted_nodes_name_and_recover_a_lost_node_that_was_added_later` and
`test_wait_for_leases_counts_from_the_command_after_a_partition`.

**Cost.** Not measured separately.
