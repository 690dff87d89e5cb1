"""The faults of a run. Each starts in the middle of a dispatch, on a cluster that has recovered."""

import asyncio
import contextlib
import itertools
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from checks.promises.deployment import GATEWAYS, Deployment
from checks.promises.desk import LIMIT_PATH, Desk
from checks.promises.promise import CSIP_GATEWAY
from checks.promises.proxy import Link, Peer, Proxy
from checks.promises.record import Phase, Record

RECOVERY_TIMEOUT_S = 60
LONG_FAULT_S = 51  # longer than any envelope lease
LINK_CUT_S = 20  # longer than a target lasts
HEAD_RETURN_S = 8
POLL_INTERVAL_S = 0.1

Fault = Callable[[], Awaitable[Phase]]


def list_links(sources: list[Peer], nodes: list[int], is_one_way: bool = False) -> set[Link]:
    links = set(itertools.product(sources, [("node", node) for node in nodes]))
    return links if is_one_way else links | {link[::-1] for link in links}


def _is_model_distributed(view: dict) -> bool:
    return bool(view["change"]) and view["change"]["stage"] != "distributing"


class FaultPlayer:
    """`_nodes` starts with the dispatcher's head, and a fault affects a prefix of it."""

    def __init__(self, deployment: Deployment, proxy: Proxy, desk: Desk, record: Record) -> None:
        self._deployment = deployment
        self._proxy = proxy
        self._desk = desk
        self._record = record
        self._nodes = list(deployment.nodes)

    async def play_faults(self) -> None:
        for node in self._nodes:
            self._deployment.back_up_disk(node)
        await asyncio.sleep(self._deployment.start_at.timestamp() - time.time())
        limit = self._deployment.limit
        await self._desk.send_request(LIMIT_PATH, limit, expected_status=200, method="PUT")
        first_fault, *other_faults = self._list_cluster_faults()
        await self._play_fault(first_fault)
        async with self._record_timeout("the operator limit is not met"):
            await self._wait_for_view(LIMIT_PATH, lambda view: view["is_met"])
        for fault in other_faults:
            await self._play_fault(fault)
        await self._desk.send_request(LIMIT_PATH, expected_status=200, method="DELETE")
        if self._record.settings.has_polled_homes:
            for duration_s in (1, LONG_FAULT_S):
                await self._play_fault(partial(self._restart_gateway, CSIP_GATEWAY, duration_s))
        if not self._record.settings.is_short:
            # Simulated homes lose their stored defaults with their process, so none is lowered now.
            await self._play_fault(partial(self._restart_gateway, 1, duration_s=1))
        await self._play_fault(self._restart_node_in_model_change)

    def _list_cluster_faults(self) -> list[Fault]:
        if self._record.settings.is_short:
            return [
                partial(self._restart_nodes, ["stale"], 1),
                partial(self._partition_nodes, 1, 5),
            ]
        node_count = len(self._nodes)  # no group has a quorum without all but one of the nodes
        return [
            partial(self._restart_nodes, ["intact"], 3),
            partial(self._restart_nodes, ["empty"], 1),
            partial(self._restart_nodes, ["stale"], 1),
            partial(self._pause_nodes, 1, 5),
            partial(self._partition_nodes, 1, 5),
            partial(self._partition_nodes, 1, 2, is_one_way=True),
            self._disconnect_cell_head,
            self._disconnect_gateway,
            self._cut_node_link,
            partial(self._pause_nodes, node_count - 1, LONG_FAULT_S),
            partial(self._partition_nodes, node_count, 6),
            partial(self._restart_nodes, ["empty"] + ["intact"] * (node_count - 2), 5),
            partial(self._restart_nodes, ["stale"] + ["intact"] * (node_count - 1), 1),
            partial(self._pause_nodes, node_count, LONG_FAULT_S),
        ]

    async def _play_fault(self, inject_fault: Fault) -> None:
        self._proxy.setpoints_sent.clear()
        async with self._record_timeout("no setpoints are sent"):
            await self._proxy.setpoints_sent.wait()
        phase = await inject_fault()
        self._record.phases.append(phase)
        async with self._record_timeout(f"the cluster is not healthy after {phase.name!r}"):
            await self.wait_until_healthy()
        phase.recovered_s = time.monotonic()
        print(f"{phase.name}: waited {phase.recovered_s - phase.ended_s:.1f} s for recovery")
        await asyncio.sleep(4)

    @contextlib.asynccontextmanager
    async def _record_timeout(self, failure: str) -> AsyncIterator[None]:
        """A timeout fails one check. The run continues, so that the others have a verdict."""
        try:
            async with asyncio.timeout(RECOVERY_TIMEOUT_S):
                yield
        except TimeoutError:
            self._record.failed_steps.append(f"for {RECOVERY_TIMEOUT_S} s, {failure}")

    async def _wait_for_view(self, path: str, predicate: Callable[[dict], bool]) -> None:
        while True:
            exchange = await self._desk.send_request(path)
            if exchange.status == 200 and predicate(exchange.response):
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _restart_node_in_model_change(self) -> Phase:
        """Kill the dispatcher's head once the new model is distributed, and empty its disk."""
        async with asyncio.TaskGroup() as tasks:
            change = tasks.create_task(self._change_model())
            await self._wait_for_view(
                "/v1/model", lambda view: change.done() or _is_model_distributed(view)
            )
            async with self._record_timeout("the cluster is not healthy in the model change"):
                await self.wait_until_healthy()
            phase = await self._restart_nodes(["empty"], 1)
        phase.name += " in a model change"
        return phase

    async def _change_model(self) -> None:
        try:
            await asyncio.to_thread(self._deployment.apply_model)
        except subprocess.SubprocessError as error:
            self._record.failed_steps.append(str(error))

    async def wait_until_healthy(self) -> None:
        nodes = self._deployment.nodes
        while True:
            await asyncio.sleep(0.5)
            statuses = [await self._desk.send_request("/v1/status", node=node) for node in nodes]
            capacity = await self._desk.send_request("/v1/capacity")
            if any(exchange.status != 200 for exchange in (*statuses, capacity)):
                continue
            states = {group["state"] for each in statuses for group in each.response["groups"]}
            leased_share = capacity.response["leased_home_count"] / capacity.response["home_count"]
            if states == {"healthy"} and leased_share > 0.9:  # the scenario cuts off some cells
                head = statuses[0].response["dispatcher_head"]
                self._nodes = [head, *(node for node in nodes if node != head)]
                return

    def kill_process(self, name: str) -> None:
        if self._deployment.kill_process(name):
            self._record.crashed_processes.append(name)

    async def _wait_for_stable_heads(self) -> None:
        previous = None
        while (status := await self._desk.send_request("/v1/status", node=0)).response != previous:
            previous = status.response
            await asyncio.sleep(HEAD_RETURN_S)

    async def _hold_fault(self, name: str, duration_s: float, node_count: int = 0) -> Phase:
        started_s = time.monotonic()
        await asyncio.sleep(duration_s)
        nodes = self._nodes if node_count > 1 else self._nodes[:node_count]
        return Phase(name, started_s, time.monotonic(), nodes, is_tolerated=node_count == 1)

    async def _block_links(
        self, links: set[Link], name: str, duration_s: float, node_count: int = 0
    ) -> Phase:
        self._proxy.blocked_links = links
        phase = await self._hold_fault(name, duration_s, node_count)
        self._proxy.blocked_links = set()
        return phase

    async def _restart_nodes(self, disks: list[str], duration_s: float) -> Phase:
        faulty_nodes = dict(zip(self._nodes, disks, strict=False))
        for node in faulty_nodes:
            await asyncio.to_thread(self.kill_process, f"node-{node}")
        phase = await self._hold_fault(f"kill nodes {faulty_nodes}", duration_s, len(faulty_nodes))
        for node, disk in faulty_nodes.items():
            await asyncio.to_thread(self._deployment.replace_disk, node, disk)
            self._deployment.start_process("node", node)
        return phase

    async def _pause_nodes(self, count: int, duration_s: float) -> Phase:
        processes = [self._deployment.processes[f"node-{node}"] for node in self._nodes[:count]]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        phase = await self._hold_fault(f"pause nodes {self._nodes[:count]}", duration_s, count)
        for process in processes:
            process.send_signal(signal.SIGCONT)
        return phase

    async def _partition_nodes(
        self, count: int, duration_s: float, is_one_way: bool = False
    ) -> Phase:
        faulty_nodes = self._nodes[:count]
        links = list_links([("node", node) for node in faulty_nodes], self._nodes, is_one_way)
        name = f"partition nodes {faulty_nodes}{' one way' if is_one_way else ''}"
        return await self._block_links(links, name, duration_s, count)

    async def _cut_node_link(self) -> Phase:
        """The dispatcher's head and one other node still reach each other through a third."""
        async with self._record_timeout("heads keep moving"):
            await self._wait_for_stable_heads()
            await self.wait_until_healthy()
        head, other = self._nodes[:2]
        links = list_links([("node", head)], [other])
        phase = await self._block_links(links, f"cut node {head} from node {other}", LINK_CUT_S)
        phase.is_tolerated = phase.has_stable_heads = True
        return phase

    async def _disconnect_cell_head(self) -> Phase:
        head = self._record.list_frames("Setpoints")[-1].node
        links = list_links([("gateway", gateway) for gateway in (*GATEWAYS, CSIP_GATEWAY)], [head])
        phase = await self._block_links(links, f"cut node {head} from the gateways", LONG_FAULT_S)
        phase.is_tolerated = True
        return phase

    async def _disconnect_gateway(self) -> Phase:
        async with self._record_timeout("heads keep moving"):
            await self._wait_for_stable_heads()
        links = list_links([("gateway", 0)], self._nodes)
        phase = await self._block_links(links, "cut gateway 0 from every node", LONG_FAULT_S)
        phase.has_stable_heads = True
        return phase

    async def _restart_gateway(self, gateway: int, duration_s: float) -> Phase:
        command = "gateway" if gateway == CSIP_GATEWAY else "fleet"
        boot_count = self._count_leased_boots()
        await asyncio.to_thread(self.kill_process, f"{command}-{gateway}")
        phase = await self._hold_fault(f"kill gateway {gateway} for {duration_s} s", duration_s)
        self._deployment.start_process(command, gateway)
        # The capacity counts the homes of the previous boot as leased for some more seconds.
        async with self._record_timeout(f"gateway {gateway} is sent no lease"):
            while self._count_leased_boots() == boot_count:
                await asyncio.sleep(0.5)
        return phase

    def _count_leased_boots(self) -> int:
        return len({frame["token"][0] for frame in self._record.list_frames("Envelopes")})
