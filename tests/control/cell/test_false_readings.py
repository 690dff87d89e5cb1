"""One home's false reading that could be true, and the limits of its feeder's other cells."""

import pytest
from msgspec.structs import replace

from cellvpp.grid.source import open_grid
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.test_validation import alter_frames, set_values
from tests.simulator.virtual.clusters import CELL_GROUP, GRID


def sum_other_limits_w(field, **values):
    """Return the export and import limits outside cell 0, 20 s after home 0 reports `values`."""
    grid = replace(GRID, batteries=0) if field.polled_fraction else GRID  # batteries are direct
    cluster = VirtualCluster(Scenario(grid=grid, field=field), gateway_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(20 + field.polled_fraction * field.poll_interval_s)
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, **values))
    cluster.run_for(20)
    first_home = open_grid(grid).build(range(1)).lv.connection_start[1]
    limits_w = cluster.list_heads(CELL_GROUP)[-1].envelopes.issuer.ledger.limits
    return limits_w[:, first_home:].clip(0).sum(axis=1)


@pytest.mark.parametrize(
    "values",
    [{"load_w": 100_000, "net_export_w": -100_000}, {"net_export_var": 100_000}],
    ids=["load", "var"],
)
def test_false_power_inside_its_bound_spares_the_other_cells(values):
    field = FieldSettings()

    assert (sum_other_limits_w(field, **values) > 0.5 * sum_other_limits_w(field)).all()


def test_false_voltage_of_one_polled_home_spares_the_other_cells():
    field = FieldSettings(polled_fraction=1, poll_interval_s=300)

    limits_w = [sum_other_limits_w(field, voltage_mpu=mpu) for mpu in (800, 850, 900, 1150)]

    assert (limits_w > 0.5 * sum_other_limits_w(field)).all()
