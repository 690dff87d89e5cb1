"""The flaws on small grids in virtual time. `docs/failures.md` has the live runs at full size."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from cellvpp.audit.records import CellSummary, IntervalSample
from cellvpp.audit.run import audit_run
from cellvpp.control.node import PRODUCTION_ROLES
from cellvpp.deployment.settings import ClusterTable
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.messages import Summary
from cellvpp.simulator.field_events import CloudEdge, FieldLink, SourceVoltage
from cellvpp.simulator.flaws import FLAWS
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario, load_scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import run_virtual
from checks.harness.processes import run_cli
from tests.simulator.virtual.clusters import record_messages

FAILOVER = (
    SourceVoltage(at_s=0, feeders=1, step_pu=0.005),
    FieldLink(at_s=17, offline=0.5),
    KillNode(at_s=17, node="cell_head"),
)


def create_export_scenario(events):
    """Until just after the failover, homes are curtailed, so no reading shows their envelopes."""
    return Scenario(
        duration_s=36,
        grid=GridSpec(homes=3400, feeders=1),
        planning=Planning(voltage_max_pu=1.08),
        desk=DeskTable(targets=(Target(0, -8), Target(24, 5))),
        events=events,
    )


def find_max_voltage_pu(records):
    return max(sample.voltage_max_pu for sample in records.list_field_records(IntervalSample))


@pytest.mark.parametrize(
    ("flaw", "events", "counters"),
    [("forget-leases", FAILOVER, {"voltage", "headroom"}), ("nominal-neighbours", (), {"voltage"})],
)
def test_ordinary_audit_fails_only_with_the_flaw(flaw, events, counters):
    scenario = create_export_scenario(events)
    flawed, sound = (
        audit_run(run_virtual(scenario, name, lambda _: None)) for name in (flaw, None)
    )
    assert {finding.counter for finding in flawed.findings} >= counters
    assert sound.findings == []


def test_forgotten_leases_raise_the_true_voltage():
    scenario = create_export_scenario(FAILOVER)
    flawed_pu, sound_pu = (
        find_max_voltage_pu(run_virtual(scenario, name, lambda _: None))
        for name in ("forget-leases", None)
    )
    assert sound_pu < scenario.planning.voltage_max_pu < flawed_pu


def test_forgotten_leases_exceed_the_headroom_under_the_default_voltage_limit():
    scenario = replace(create_export_scenario(FAILOVER), planning=Planning())
    flawed, sound = (
        run_virtual(scenario, name, lambda _: None) for name in ("forget-leases", None)
    )
    flawed_pu, sound_pu = (
        max(summary.worst_case_max_pu for summary in records.list_field_records(CellSummary))
        for records in (flawed, sound)
    )
    assert sound_pu < scenario.planning.voltage_max_pu < flawed_pu
    assert audit_run(flawed).count_violations()["headroom"] > 0
    assert audit_run(sound).findings == []


@pytest.mark.parametrize(
    ("name", "flaw"), [("failover", "forget-leases"), ("neighbours", "nominal-neighbours")]
)
def test_example_reaches_1_12_pu_only_with_its_flaw(name, flaw):
    scenario = load_scenario(str(Path(__file__).parents[2] / f"examples/scenarios/{name}.toml"))
    flawed, sound = (run_virtual(scenario, each, lambda _: None) for each in (flaw, None))
    assert find_max_voltage_pu(sound) < 1.10 < 1.12 <= find_max_voltage_pu(flawed)
    assert audit_run(flawed).count_violations()["voltage"] > 0
    assert audit_run(sound).findings == []


@pytest.mark.parametrize("name", ["failover-feeder", "failover-city"])
def test_failover_with_the_default_planning_has_no_finding(name):
    scenario = load_scenario(Path(__file__).with_name("scenarios") / f"{name}.toml")
    assert scenario.planning == Planning()
    assert audit_run(run_virtual(scenario, None, lambda _: None)).findings == []


def test_generated_feeder_leaves_the_band_only_with_forgotten_leases():
    """One feeder, with the planning and the solar systems of the bundled `failover`."""
    scenario = load_scenario(Path(__file__).with_name("scenarios") / "failover-feeder.toml")
    grid = replace(scenario.grid, solar_systems=scenario.grid.homes)
    scenario = replace(scenario, grid=grid, planning=load_scenario("failover").planning)
    flawed, sound = (
        run_virtual(scenario, name, lambda _: None) for name in ("forget-leases", None)
    )
    assert find_max_voltage_pu(sound) < 1.10 < find_max_voltage_pu(flawed)
    assert audit_run(flawed).count_violations()["voltage"] > 0
    assert audit_run(sound).findings == []


def count_summaries_under_a_cloud(roles):
    scenario = Scenario(
        grid=GridSpec(homes=200, cells=4, feeders=1),
        cluster=ClusterTable(separate_heads=True),
        events=(CloudEdge(at_s=1, solar_systems=160, ramp_s=2),),
    )
    cluster = VirtualCluster(scenario, roles)
    cluster.wait_until_ready()
    cluster.start_scenario()
    summaries = record_messages(cluster, Summary)
    cluster.run_for(8)
    return len(summaries)


def test_only_unbounded_fan_in_sends_a_summary_for_each_change():
    assert count_summaries_under_a_cloud(FLAWS["unbounded-fan-in"]) > 160
    assert count_summaries_under_a_cloud(PRODUCTION_ROLES) < 16


def test_unbounded_fan_in_is_refused_in_virtual_time(tmp_path, capsys):
    options = ["--flaw", "unbounded-fan-in", "--virtual-time", "--output", tmp_path / "output"]
    assert run_cli("simulate", "cloud-edge", *options) == 2
    assert "cannot be combined with --virtual-time" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())
