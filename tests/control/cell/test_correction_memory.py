"""What a new head inherits of the voltage corrections of offline cells."""

import numpy as np
import polars as pl
import pytest

from cellvpp.control.cell.correction_memory import CorrectionMemory
from cellvpp.control.cell.state import CellState
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import FieldLink
from tests.control.model_change.support import (
    compile_tables,
    start_change,
    start_cluster,
    wait_for_stage,
)

GRID = GridSpec(homes=120, cells=6, feeders=2)


def start_offline_cell(duration_s=1000):
    """Return the cluster, and the cell group that has logged the correction of one cell."""
    cluster = start_cluster(FieldLink(at_s=4, offline=1, cells=1, duration_s=duration_s), grid=GRID)
    cluster.run_for(24)
    groups = [shard.cell_group for shard in cluster.topology.shards]
    (group,) = (each for each in groups if load_corrections_pu(cluster, each).any())
    return cluster, group


def load_corrections_pu(cluster, group):
    """Return what a new head would inherit from a snapshot."""
    head = cluster.list_heads(group)[-1]
    state = CellState(head.model.shard)
    state.restore_snapshot(head.state.create_snapshot())
    return CorrectionMemory(head.context, state, head.model).logged_pu


def test_correction_is_logged_only_while_its_cell_is_offline():
    cluster, group = start_offline_cell(duration_s=30)
    head = cluster.list_heads(group)[-1]
    is_offline = head.telemetry.count_homes(~head.envelopes.sample.is_offline) == 0
    np.testing.assert_array_equal(load_corrections_pu(cluster, group).any(axis=1), is_offline)

    cluster.run_for(24)

    assert not load_corrections_pu(cluster, group).any()


@pytest.mark.parametrize(
    ("edits", "is_kept"),
    [
        ({"homes": [pl.col("solar_kw") * 1.1]}, True),
        ({"feeders": [pl.col("source_voltage_pu") - 0.001]}, False),
    ],
    ids=["devices", "network"],
)
def test_model_change_keeps_a_correction_only_if_its_network_is_unchanged(edits, is_kept):
    cluster, group = start_offline_cell()
    original_pu = load_corrections_pu(cluster, group)

    start_change(cluster, compile_tables(cluster, **edits), activation="at_once")
    wait_for_stage(cluster, "active")
    cluster.run_for(1)

    cell = original_pu.any(axis=1).argmax()
    is_below_prior = (load_corrections_pu(cluster, group)[cell] < 0).any()
    assert is_below_prior == is_kept
