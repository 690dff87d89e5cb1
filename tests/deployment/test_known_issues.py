"""Open bugs of `grow` and of the upgrade runbook."""

import re
import shutil
from itertools import count
from pathlib import Path

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory
from checks.harness.processes import run_cli
from tests.deployment.support import interrupt_write
from tests.known_issues import mark_known_issue
from tests.runtime.support import run_init, write_hosts

ROOT = Path(__file__).parents[2]


@mark_known_issue("interrupted-grow-reused-name: the revoked host's cluster.toml counts as new")
def test_repeat_finishes_an_interrupted_grow_that_reuses_a_revoked_name(tmp_path):
    hosts = [{"name": f"host-{index}"} for index in range(4)]
    run_init(tmp_path, [*hosts, {"name": "field", "nodes": 0, "fleets": 1}])
    if status := run_cli("rekey", "--revoke-node", 3, "--data-dir", tmp_path / "operator"):
        raise RuntimeError(f"rekey exited with {status}")
    hosts_path = write_hosts(tmp_path, [{"name": "host-3", "port": 15000, "api_port": 15100}])

    for write_index in count():
        path = shutil.copytree(tmp_path / "operator", tmp_path / f"copy-{write_index}")
        with interrupt_write(write_index):
            if run_cli("grow", hosts_path, "--data-dir", path) == 0:
                break
        run_cli("grow", hosts_path, "--data-dir", path)

        operator = ClusterDirectory(path)
        if operator.load_config().nodes[-1].id != 4:
            raise RuntimeError("the repeated grow added no node 4")
        assert get_host_directory(operator, "host-3").load_config() == operator.load_config()


@mark_known_issue("migrate-fills-wrong-cache: the runbook omits the unit's NUMBA_CACHE_DIR")
def test_runbook_runs_migrate_with_the_kernel_cache_of_the_service():
    pattern = r"NUMBA_CACHE_DIR=([\w/]+)"
    unit, runbook = (ROOT / name for name in ("deploy/cellvpp.service", "docs/operations.md"))

    assert set(re.findall(pattern, unit.read_text())) <= set(
        re.findall(pattern, runbook.read_text())
    )
