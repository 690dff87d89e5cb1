# One invalid lease id from a gateway stopped every group until `recover`

**Found by** an independent test of the wire protocol, after [the check for old disks](old-disks.md) was added. At a new cluster's first poll, an
offline home had `settled_epoch` 7. In a second case, a gateway's wrong `setpoints_id` raised no alarm, and all nodes then restarted on intact disks.

**Cause.** The check read the values of offline homes, which the protocol says are ignored. It also believed a gateway that had already been wrong.

**Fix.** Only online homes count. A head that has sent a round knows that its log is complete, so an unissued `lease_id` or `setpoints_id` raises an
alarm, and the head logs that gateway and field. After a restart, that field proves no loss, and that gateway does not count as the one whose report
lets the dispatcher continue its sequence. The record is removed once the field has been valid for one lease.

**Not covered.** An id that is false in the first frame of a new or restarted cluster, but was not before, equals what a real loss shows. It still
stops every group until `recover`.

**Cost.** One log entry when such a fault starts, and one when it ends. If every gateway is faulty, targets after a restart of all nodes wait for
`envelope_lease_s`, and then continue from a sequence above 10^12.

**Tests.** `tests/control/cluster/test_false_ids.py`.
