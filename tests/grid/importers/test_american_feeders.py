import pytest

from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import SOLAR
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from checks.workloads.american_feeders import format_script
from tests.known_issues import mark_known_issue


@pytest.mark.parametrize(
    ("name", "source_pu", "min_solar_fraction"),
    [
        ("ieee-13", None, 0.9),
        pytest.param(
            "ieee-34",
            1.03,
            0.7,
            marks=mark_known_issue(
                "export may lower a tap, and with it an unread bus at its limit"
            ),
        ),
        ("ieee-34", 1.03, 0.18),
        ("ieee-34", None, 0.18),  # at 1.05 pu, an unread MV bus may be at its limit
        ("ieee-123", None, 0.9),
        ("ieee-8500", None, 0.1),
        ("epri-ckt5", None, 0.2),
    ],
)
def test_feeder_imports_and_gets_safe_envelopes(tmp_path, name, source_pu, min_solar_fraction):
    edit = f"edit vsource.source pu={source_pu}\nsolve\n" if source_pu else ""
    (path := tmp_path / "feeder.dss").write_text(format_script(name) + edit)
    spec, planning = prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)
    cluster = VirtualCluster(Scenario(grid=spec, planning=planning, start_time="12:00"))
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(24)

    [shard] = cluster.fleet.machine.simulations.values()
    powers = shard.homes.equipment.powers
    records = cluster.environment.field_records
    assert [record for _, record in records if isinstance(record, Violation)] == []
    assert powers.actual_w[SOLAR].sum() > min_solar_fraction * powers.preferred_w[SOLAR].sum()
