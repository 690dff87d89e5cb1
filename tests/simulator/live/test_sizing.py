import sys

import pytest

from cellvpp.deployment.settings import ClusterTable
from cellvpp.errors import InputError
from cellvpp.simulator.live.sizing import (
    Machine,
    Workload,
    choose_consensus_timing,
    choose_process_counts,
    measure_machine,
)

GIB = 2**30


@pytest.mark.parametrize(
    ("table", "home_count", "machine", "expected"),
    [
        ({}, 3_000_000, Machine(2, 7 * GIB), (3, 2)),
        ({}, 3_000_000, Machine(32, 128 * GIB), (6, 12)),
        ({}, 30_000_000, Machine(32, 128 * GIB), (13, 16)),
        ({}, 3_000_000, Machine(32, 15 * GIB // 2), (3, 3)),
        ({}, 30_000, Machine(32, 128 * GIB), (3, 1)),
        ({"replicas": 5}, 30_000, Machine(1, 4 * GIB), (5, 1)),
        ({"nodes": 7, "fleets": 2}, 30_000, Machine(1, 4 * GIB), (7, 2)),
    ],
)
def test_process_counts(table, home_count, machine, expected):
    assert choose_process_counts(ClusterTable(**table), Workload(home_count), machine) == expected


@pytest.mark.parametrize(
    ("options", "site_count", "core_count", "expected"),
    [
        ((1, False), 1, 32, 6),
        ((1, False), 3, 32, 6),
        ((3, False), 3, 32, 8),
        ((3, True), 1, 32, 10),
        ((3, True), 1, 12, 6),
        ((3, True), 3, 64, 14),
    ],
)
def test_node_count_follows_phases_curves_and_sites(options, site_count, core_count, expected):
    workload, machine = Workload(3_000_000, "realistic", *options), Machine(core_count, 128 * GIB)
    assert (
        choose_process_counts(ClusterTable(sites=site_count), workload, machine).nodes == expected
    )


def test_grid_larger_than_memory_is_refused():
    with pytest.raises(InputError, match=r"30,000,000 homes .* 8\.0 GiB is available"):
        choose_process_counts(ClusterTable(), Workload(30_000_000), Machine(4, 8 * GIB))


@pytest.mark.parametrize("options", [("realistic", 1), ("ideal", 3)])
def test_realistic_field_and_three_phases_need_more_memory(options):
    with pytest.raises(InputError, match=r"7\.0 GiB is available"):
        choose_process_counts(ClusterTable(), Workload(3_000_000, *options), Machine(2, 7 * GIB))


@pytest.mark.parametrize(
    ("home_count", "core_count", "expected_s"),
    [(30_000, 2, 0), (3_000_000, 32, 0), (3_000_000, 2, 2.75)],
)
def test_only_crowded_cores_get_a_longer_failure_timeout(home_count, core_count, expected_s):
    timing = choose_consensus_timing(home_count, 1, Machine(core_count, 8 * GIB))
    assert timing.stall_allowance_s == pytest.approx(expected_s)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has cgroups")
@pytest.mark.parametrize(
    "files",
    [
        {
            "membership": "0::/parent/child",
            "parent/cpu.max": "50000 100000",
            "parent/child/cpu.max": "max 100000",
            "parent/child/memory.max": "1000000",
        },
        {
            "membership": "2:cpu,cpuacct:/child\n1:memory:/absent",
            "cpu,cpuacct/cpu.cfs_quota_us": "-1",
            "cpu,cpuacct/cpu.cfs_period_us": "100000",
            "cpu,cpuacct/child/cpu.cfs_quota_us": "100000",
            "cpu,cpuacct/child/cpu.cfs_period_us": "100000",
            "memory/memory.limit_in_bytes": "1000000",
        },
    ],
    ids=["version 2", "version 1"],
)
def test_cgroup_limits_apply(tmp_path, files):
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content + "\n")
    assert measure_machine(tmp_path, tmp_path / "membership") == (1, 1_000_000)
