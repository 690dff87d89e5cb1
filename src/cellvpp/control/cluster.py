"""One node's view of the cluster's nodes, and the operator requests that it answers by itself."""

from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.operations import ClusterOperations, UnknownNodeError
from cellvpp.control.requests import DrainNode, OperatorRequest, RecoverGroups, Refusal
from cellvpp.control.settings import NodeSettings
from cellvpp.control.topology import DISPATCHER_GROUP, get_role
from cellvpp.control.views import GroupStatus, NodeStatus, Status
from cellvpp.errors import InputError


class Cluster:
    """Nothing here needs a quorum."""

    def __init__(self, settings: NodeSettings, replicas: ReplicaHost) -> None:
        self._settings = settings
        self._replicas = replicas
        self.operations = ClusterOperations(settings, replicas)
        self.nodes = self.operations.nodes
        self.nodes[settings.node_id] = self.nodes[settings.node_id]._replace(pid=settings.pid)

    def handle_request(self, request: OperatorRequest) -> Status | Refusal:
        try:
            match request:
                case DrainNode(node_id, is_drained):
                    self.operations.set_drained(node_id, is_drained)
                case RecoverGroups(lost_nodes):
                    self.operations.force_recovery(list(lost_nodes))
        except UnknownNodeError as error:
            return Refusal("not_found", str(error))
        except InputError as error:
            return Refusal("conflict", str(error))
        return self.get_status()

    def get_status(self) -> Status:
        settings, health = self._settings, self._replicas.describe_cluster()
        return Status(
            node=settings.node_id,
            dispatcher_head=health.groups[DISPATCHER_GROUP].head,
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
