"""What a node's roles have asked to send since the driver last collected it."""

from collections import defaultdict, deque
from collections.abc import Callable, Collection

from msgspec.structs import replace

from cellvpp.protocol.checksums import compute_checksum
from cellvpp.protocol.gateway_frames import Envelopes, HeadFrame, Setpoints
from cellvpp.protocol.history import HistorySample
from cellvpp.protocol.messages import Call, HeadToken, NodeMessage, RoleMessage
from cellvpp.protocol.records import HeadroomRecord


class Outbox:
    """Messages for this node itself wait in `local_messages`, so no handler is re-entered."""

    def __init__(
        self,
        node_id: int,
        node_ids: Collection[int],
        get_head: Callable[[int], int | None],
        list_nodes: Callable[[int], Collection[int]],
    ) -> None:
        self.node_id = node_id
        self.node_ids = node_ids
        self._list_nodes = list_nodes
        self.get_head = get_head
        self.local_messages: deque[NodeMessage] = deque()
        self.node_messages: defaultdict[int, list[NodeMessage]] = defaultdict(list)
        self.gateway_frames: list[tuple[int, HeadFrame]] = []
        self.records: list[HeadroomRecord] = []
        self.history: list[HistorySample] = []

    def send_to_node(self, node_id: int, message: NodeMessage) -> None:
        if node_id == self.node_id:
            self.local_messages.append(message)
        else:
            self.node_messages[node_id].append(message)

    def send_to_head(self, message: RoleMessage | HeadToken | Call) -> None:
        """Send `message` to the head of its group, or drop it while there is none."""
        head = self.get_head(message.group)
        if head is not None:
            self.send_to_node(head, message)

    def broadcast(self, message: NodeMessage) -> None:
        for node_id in self.node_ids:
            self.send_to_node(node_id, message)

    def send_to_gateway(self, gateway_id: int, frame: HeadFrame) -> None:
        if isinstance(frame, Envelopes | Setpoints):
            checksum = compute_checksum(type(frame), frame.shard, frame.lease_id)
            frame = replace(frame, checksum=checksum)
        self.gateway_frames.append((gateway_id, frame))

    def publish(self, group: int, record: HeadroomRecord | HistorySample) -> None:
        """Record `record` on every replica of `group`, so that it survives the loss of a disk."""
        self.store_record(record)
        for node_id in self._list_nodes(group):
            if node_id != self.node_id:
                self.node_messages[node_id].append(record)

    def store_record(self, record: HeadroomRecord | HistorySample) -> None:
        if isinstance(record, HistorySample):
            self.history.append(record)
        else:
            self.records.append(record)

    def clear(self) -> None:
        self.history = []
        self.node_messages, self.gateway_frames, self.records = defaultdict(list), [], []
