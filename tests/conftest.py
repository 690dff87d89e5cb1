"""Hooks and fixtures for every test directory."""

import asyncio

import pytest

from cellvpp.runtime.transport.sockets import reserve_port
from cellvpp.simulator.live.compilation import compile_kernels
from cellvpp.simulator.live.sizing import measure_machine
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.live_cluster import start_cluster, write_scenario


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """Respect CPU affinity and cgroup limits. The extra worker runs while live tests wait."""
    return measure_machine().core_count + 1


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config):
    """Compile the kernels once, instead of in every worker and in each process that it starts."""
    for phase_count in (1, 3):
        asyncio.run(compile_kernels(phase_count, config.cache.mkdir("compilation"), print))


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    """Three node processes and one fleet process with 3,000 homes, started by `cellvpp up`."""
    directory = tmp_path_factory.mktemp("running-cluster")
    scenario = write_scenario(directory, start_time="12:00:30")
    with start_cluster(directory / "data", "--scenario", scenario) as cluster:
        yield cluster


@pytest.fixture
def current_clock(monkeypatch):
    """Give every virtual cluster a right wall clock, from which the counters take their floors."""
    monkeypatch.setattr(VirtualCluster, "read_wall_clock", VirtualCluster.read_current_clock)


@pytest.fixture
def port():
    with reserve_port() as reservation:
        yield reservation.getsockname()[1]
