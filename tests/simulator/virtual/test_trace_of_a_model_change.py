"""A trace keeps each row's home through a model change."""

import polars as pl
import pytest

from cellvpp.audit.records import HomeNames, TraceStep
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.trace import write_trace
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun


@pytest.fixture(scope="module")
def records():
    scenario = Scenario(
        grid=GridSpec(homes=60, cells=4, feeders=2),
        duration_s=60,
        trace=True,
        events=(ApplyModelEvent(at_s=4, added_homes=3),),
    )
    return VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end()


def test_each_traced_step_has_the_names_of_its_own_model(records):
    name_counts = {}  # by shard
    for _, record in records.field:
        if isinstance(record, HomeNames):
            name_counts[record.shard] = len(record.names)
        elif isinstance(record, TraceStep):
            assert len(record.net_export_w) == name_counts[record.shard]
    assert sum(name_counts.values()) == 63


def test_trace_has_one_row_per_home_and_time(records, tmp_path):
    write_trace(tmp_path / "trace.csv", records)
    trace = pl.read_csv(tmp_path / "trace.csv")
    assert not trace[:, :2].is_duplicated().any()
    row_counts = trace.group_by("time_s", maintain_order=True).len()
    assert row_counts["time_s"].to_list() == list(range(1, 61))
    assert row_counts["len"].is_sorted() and row_counts["len"][[0, -1]].to_list() == [60, 63]
