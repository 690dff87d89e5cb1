"""The timeout of a launch, against a scripted client."""

import asyncio
from types import SimpleNamespace

import pytest

from cellvpp.simulator.field_settings import IDEAL_FIELD
from cellvpp.simulator.live import cluster as live_cluster
from cellvpp.simulator.live.waiting import POLL_INTERVAL_S, RunError

TIMEOUT_S = 1.0
POLL_COUNT = round(2 * TIMEOUT_S / POLL_INTERVAL_S)


class ScriptedClient:
    def __init__(self, group_state):
        self._group_states = [group_state] * POLL_COUNT

    async def get_status(self):
        state = self._group_states.pop() if self._group_states else "healthy"
        node = SimpleNamespace(id=0, state="up" if state == "healthy" else "catching_up")
        return SimpleNamespace(nodes=[node], groups=[SimpleNamespace(id=0, state=state)])

    async def get_capacity(self, resource):
        return SimpleNamespace(home_count=1, leased_home_count=1)

    async def connect_to_head(self):
        self.is_connected = True


def launch_with_state(group_state, monkeypatch):
    monkeypatch.setattr(live_cluster, "READY_TIMEOUT_S", TIMEOUT_S)
    scenario, client = SimpleNamespace(field=IDEAL_FIELD), ScriptedClient(group_state)
    processes = SimpleNamespace(check_processes=lambda: None)
    cluster = live_cluster.LiveCluster(scenario, None, None, processes, client, None)
    asyncio.run(cluster.wait_until_ready())
    return client


def test_wait_for_old_leases_does_not_count_towards_the_timeout(monkeypatch):
    assert launch_with_state("recovering", monkeypatch).is_connected


def test_any_other_wait_times_out(monkeypatch):
    with pytest.raises(RunError, match="not ready after 1 s"):
        launch_with_state("electing", monkeypatch)
