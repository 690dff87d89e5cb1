"""Fixtures for every test directory."""

import pytest

from tests.live_cluster import start_cluster, write_scenario


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    """Three node processes and one fleet process with 3,000 homes, started by `cellvpp up`."""
    directory = tmp_path_factory.mktemp("running-cluster")
    with start_cluster(directory / "data", "--scenario", write_scenario(directory)) as cluster:
        yield cluster
