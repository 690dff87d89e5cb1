# Old or empty disks on every node reused sequences

**Found by** independent tests of recovery. With old copies on every disk, the cluster served at once without its later
dispatches and leases, and reused their sequences. So did a restore's output that was deployed twice. Empty disks took targets
from sequence 1 until a gateway reported, and after a model change the simulated gateways never did.

**Cause.** Those disks are identical to the disks of a restart, or of a new cluster. Only gateways and the clock differ.

**Fix.**

- A cell group logs the id of each round that it sends, and gateways report their newest `Setpoints`. After a formation or
  re-formation, a gateway that is ahead of the log stops every group until `recover`. The head first confirms that it still leads.
  It polls a silent gateway in any model version.
- Such a dispatcher numbers no target until a gateway has reported. After `envelope_lease_s`, a target makes it skip instead.
- Every skip ends above the clock's bound at that election. It added a million to the log's value, which repeats if the log does.

**Rejected.** Skipping to the clock's bound at every formation needs no gateway. But every new, upgraded or restarted cluster
would have 13-digit sequences, which breaks gateways of 0.4.0 that keep 32 bits, and the lost entries would still go unnoticed.

**Cost.** After a restart of all three nodes, the first report comes after 0.504 s instead of 0.009 s (virtual time, 10 restarts):
the target waits for one retry. With no gateway, targets time out for `envelope_lease_s`. Sequences have 13 digits after
`recover`. A gateway that reports a false id at such a restart stops the cluster until `recover`.

**What cannot be fixed.** If the gateways have restarted too, every process is in the state of an ordinary restart at the time
of the copy. A cluster that serves after that restart also serves here, so the loss goes unnoticed. Only the rejected option would
keep sequences apart. A log of 0.4.0 has no round ids, so its first start is not compared.

**The homes' leases.** That argument overlooked the homes. A restarted gateway's first report now proves a loss if more than half of its online homes, and at least two, have
settled in a lease that the log lacks (`test_homes_show_old_disks_if_their_gateways_have_restarted`). A single home would let one faulty device stop the cluster at every full restart.
The cost is that a restarted gateway which falsifies most homes' ids can do so. A loss with no round in it, or a gateway whose homes' ids were only in its memory, still leaves no evidence (K1).

**Tests.** `test_old_copies_on_every_disk_wait_for_recover`, `test_sequences_rise_after_each_start_that_no_gateway_witnesses`,
`test_empty_cluster_waits_for_recover_after_a_model_change`,
`test_output_of_restore_that_is_deployed_again_on_every_node_reuses_no_sequence`, and `checks.recovery.lost_disks` on real
processes. `test_homes_accept_leases_after_every_disk_is_lost` expected service from old copies unasked; it now requires the wait.
`test_old_disks_with_restarted_gateways_reuse_no_sequence` is an expected failure.

**The dispatcher's disks alone.** An independent test of this fix put old copies under the dispatcher's three nodes of six. Every cell
group had an intact replica, so no gateway showed a loss, and five reports vanished from a `healthy` cluster. A re-formed dispatcher
that another node shows a later dispatch now stops every group too. A node notes each dispatch's sequence when its shares arrive,
because the beacon can be too late. It costs nothing on an ordinary restart
(`test_old_copies_on_the_disks_of_the_dispatcher_alone_wait_for_recover`).
