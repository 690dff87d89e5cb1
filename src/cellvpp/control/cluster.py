"""One node's view of the cluster's nodes, and the operator requests that it answers by itself."""

from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.requests import DrainNode, OperatorRequest, RecoverGroups, Refusal
from cellvpp.control.settings import NodeInfo, NodeSettings
from cellvpp.control.topology import get_role
from cellvpp.control.views import GroupStatus, NodeStatus, Status


class Cluster:
    """Nothing here needs a quorum."""

    def __init__(self, settings: NodeSettings, replicas: ReplicaHost) -> None:
        self._settings = settings
        self._replicas = replicas
        self.nodes = {node.id: node for node in settings.nodes}
        self.nodes[settings.node_id] = self.nodes[settings.node_id]._replace(pid=settings.pid)

    def register_node(self, node: NodeInfo) -> None:
        self.nodes[node.id] = node
        self._replicas.peers.add_node(node.id)

    def handle_request(self, request: OperatorRequest) -> Status | Refusal:
        node_ids = [request.id] if isinstance(request, DrainNode) else request.lost_nodes
        if unknown_ids := set(node_ids) - set(self.nodes):
            return Refusal("not_found", f"there is no node {min(unknown_ids)}")
        match request:
            case DrainNode(node_id, is_drained):
                self._replicas.set_drained(node_id, is_drained)
            case RecoverGroups(lost_nodes):
                self._replicas.force_recovery(lost_nodes)
        return self.get_status()

    def get_status(self) -> Status:
        settings, health = self._settings, self._replicas.describe_cluster()
        return Status(
            node=settings.node_id,
            dispatcher_head=health.groups[0].head,
            nodes=[
                NodeStatus(
                    id=node_id,
                    pid=self.nodes[node_id].pid,
                    url=self.nodes[node_id].url,
                    site=self.nodes[node_id].site,
                    **node._asdict(),
                )
                for node_id, node in health.nodes.items()
                if node_id in self.nodes
            ],
            groups=[
                GroupStatus(id=group_id, role=get_role(group_id), **group._asdict())
                for group_id, group in health.groups.items()
            ],
        )
