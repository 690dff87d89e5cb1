"""Finds the gateways that report ids which no head has issued.

After a restart of all nodes, such an id would look like proof of old disks. A head that is serving
knows that its log is complete, so it logs which ids of which gateways are no evidence.
"""

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.state import CellState
from cellvpp.control.cell.telemetry_store import Gateway
from cellvpp.control.host.context import HeadContext
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.entries import FalseIds
from cellvpp.protocol.gateway_frames import Telemetry


def find_unlogged_ids(frame: Telemetry, sent_id: LeaseId, last_sequence: int) -> dict[str, LeaseId]:
    """Return the ids in `frame` of a round or dispatch that the log lacks, by field name."""
    ids = {"lease_id": frame.lease_id} if frame.lease_id > sent_id else {}
    epoch, sequence = frame.setpoints_id
    # A dispatch of an earlier epoch is either in the log, or in a loss that was accepted.
    if epoch >= sent_id.epoch and sequence > last_sequence:
        ids["setpoints_id"] = frame.setpoints_id
    return ids


class FalseIdMonitor:
    """A field counts as evidence again once it has been valid for one lease."""

    def __init__(self, context: HeadContext, state: CellState, alarms: AlarmTable) -> None:
        self._context, self._state, self._alarms = context, state, alarms
        # By gateway id and field name, the time of the newest false value:
        self._reported_s = dict.fromkeys(state.false_ids.fields, context.now_s)

    def record_telemetry(self, gateway: Gateway, frame: Telemetry) -> None:
        context, state = self._context, self._state
        if not (gateway.request and state.sent_id and state.sent_id.epoch == context.epoch):
            return  # in a gateway's first frame, or before the first round, the id may show a loss
        logged_fields = set(self._reported_s)
        ids = find_unlogged_ids(frame, state.sent_id, state.last_sequence)
        if "setpoints_id" in ids:  # the validator has an alarm for `lease_id`
            text = f"reports setpoints_id = {list(frame.setpoints_id)}, which was never issued"
            self._alarms.set_gateway_alarm(gateway, "setpoints_id", text)
        oldest_s = context.now_s - context.timing.envelope_lease_s
        self._reported_s = {
            (gateway_id, name): reported_s
            for (gateway_id, name), reported_s in self._reported_s.items()
            if gateway_id != gateway.id or reported_s > oldest_s
        } | {(gateway.id, name): context.now_s for name in ids}
        if self._reported_s.keys() != logged_fields:
            context.commit(FalseIds(tuple(sorted(self._reported_s))), lambda: None)
