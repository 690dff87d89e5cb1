"""One node's view of the cluster's nodes, and the operator requests that it answers by itself."""

from cellvpp.consensus.health import NodeHealth
from cellvpp.consensus.host import ReplicaHost
from cellvpp.control.cluster.drains import DrainCoordinator
from cellvpp.control.cluster.operations import ClusterOperations, UnknownNodeError
from cellvpp.control.cluster.recovery import force_recovery
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.host.context import HeadContext, Respond
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.control.host.shedding import list_shed_work
from cellvpp.errors import InputError
from cellvpp.model.topology import DISPATCHER_GROUP, get_role
from cellvpp.protocol.requests import RecoverGroups, Refusal
from cellvpp.protocol.views import GroupStatus, NodeStatus, Status


class Cluster:
    """Answers status and recovery requests, which need no group to have a head."""

    def __init__(self, settings: NodeSettings, replicas: ReplicaHost) -> None:
        self._settings = settings
        self._replicas = replicas
        self.drains: DrainCoordinator | None = None  # of this node's newest dispatcher head
        self.operations = ClusterOperations(settings, replicas)
        self.nodes = self.operations.nodes
        self.nodes[settings.node_id] = self.nodes[settings.node_id]._replace(pid=settings.pid)

    def start_dispatcher_epoch(self, context: HeadContext, state: DispatcherState) -> None:
        peers = self._replicas.peers
        self.drains = DrainCoordinator(context, state, self.operations, peers, self.get_status)

    def handle_request(self, request: RecoverGroups, respond: Respond) -> None:
        try:
            force_recovery(self._replicas, request.lost_nodes, self._settings.read_wall_clock())
            respond(self.get_status())
        except UnknownNodeError as error:
            respond(Refusal("not_found", str(error)))
        except InputError as error:
            respond(Refusal("conflict", str(error)))

    def get_status(self) -> Status:
        settings, health = self._settings, self._replicas.describe_cluster()
        peers = self._replicas.peers
        return Status(
            node=settings.node_id,
            dispatcher_head=health.groups[DISPATCHER_GROUP].head,
            nodes=[self._describe_node(node_id, node) for node_id, node in health.nodes.items()],
            groups=[
                GroupStatus(id=group_id, role=get_role(group_id), **group._asdict())
                for group_id, group in health.groups.items()
            ],
            load_shedding={
                node_id: list_shed_work(peers.get_load(node_id).shed_count)
                for node_id in filter(peers.is_reachable, health.nodes)
            },
        )

    def _describe_node(self, node_id: int, health: NodeHealth) -> NodeStatus:
        """A node that only a log names has no URL or site until it connects."""
        info = self.nodes.get(node_id, NodeInfo(node_id, "", "", ""))
        return NodeStatus(
            node_id, info.pid, info.url, info.site, host=info.host, **health._asdict()
        )
