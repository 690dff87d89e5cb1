import polars as pl
import pytest
from msgspec.structs import replace

from cellvpp.history.rows import SCHEMA, add_rows, round_rows
from cellvpp.history.summation import sum_period
from cellvpp.protocol.history import Cause
from tests.history.support import create_chain, create_sample


def select_columns(table, *names):
    assert table.schema == SCHEMA
    return table.select(names).rows()


@pytest.mark.parametrize(
    ("interval_s", "expected_s"), [(12, 300), (30, 300), (31, 279), (100, 210)]
)
def test_only_an_interval_above_30_s_is_partly_unobserved(interval_s, expected_s):
    times_s = [*range(4, 101, 12), *range(100 + interval_s, 312, 12)]
    homes = sum_period(0, list(map(create_sample, times_s)))["homes"]
    assert select_columns(homes, "observed_s", "net_export_wh") == 2 * [(expected_s, expected_s)]


def test_cell_sums_its_homes_and_shows_their_mean_coverage():
    first = create_sample(
        20, export_limit_w=[-500, 1000], voltage_mpu=[1010, 0], is_estimated=[0, 1]
    )
    second = create_sample(
        30,
        is_observed=[1, 0],
        net_export_w=[3600, 0],
        export_limit_w=[109, 0],
        voltage_mpu=[1020, 0],
    )
    tables = sum_period(0, [first, second])
    names = "observed_s", "estimated_s", "net_export_wh", "export_limit_w", "^voltage.*$"
    assert select_columns(tables["homes"], *names) == [
        (30, 0, 30, -300, 1010, 1020),
        (20, 20, 20, 1000, None, None),
    ]
    for axis in ("cells", "feeders"):
        assert select_columns(tables[axis], *names) == [(25, 10, 50, 700, 1010, 1020)]


def test_cause_and_limit_name_are_those_that_withheld_most_energy():
    names = {3: "storm", 4: "works", 9: "storm"}
    causes = [(Cause.CELL_NETWORK, 500), (-3, 200), (-4, 300), (-9, 200)]
    samples = [
        create_sample(
            10 * number, 3, limit_names=names, cause=cause, withheld_w=[power_w, -power_w, 0]
        )
        for number, (cause, power_w) in enumerate(causes, start=1)
    ]
    assert select_columns(sum_period(0, samples)["homes"], "^.*_(cause|operator_limit)$") == [
        ("operator_limit", "none", "storm", None),
        ("none", "operator_limit", None, "storm"),
        ("none", "none", None, None),
    ]


def test_home_that_moves_between_shards_keeps_its_whole_period():
    old_shard = [create_sample(time_s, 3, export_limit_w=900) for time_s in range(12, 97, 12)]
    old_shard += [create_sample(time_s, 2, 0, 2) for time_s in range(110, 312, 12)]
    new_shard = [create_sample(time_s, 2, 1) for time_s in range(10, 107, 12)]
    new_shard += [
        create_sample(time_s, 3, 1, 2, export_limit_w=900) for time_s in range(110, 312, 12)
    ]
    rows = pl.concat(sum_period(0, samples)["homes"] for samples in (old_shard, new_shard))

    assert rows.filter(id=0)["observed_s"].to_list() == [300, 300]
    moved = round_rows(add_rows(rows.filter(id=2)))
    assert select_columns(moved, "observed_s", "net_export_wh", "export_limit_w") == [
        (300, 300, 900)
    ]


@pytest.mark.parametrize("number", [2, 125])
def test_limit_number_without_a_name_counts_as_an_unnamed_operator_limit(number):
    sample = create_sample(10, limit_names={200: "storm"}, cause=-number, withheld_w=500)
    for table in sum_period(0, [sample]).values():
        rows = select_columns(table, "export_cause", "export_operator_limit")
        assert set(rows) == {("operator_limit", None)}


def test_offline_home_adds_nothing_to_the_limits_of_its_cell():
    sample = create_sample(10, 3, is_observed=[1, 1, 0], export_limit_w=[1009, 2009, 0])
    for table in sum_period(0, [sample]).values():
        assert table["export_limit_w"].sum() == 3000


def test_time_of_a_missing_logged_sample_is_not_observed():
    samples = create_chain(range(-5, 316, 10))
    del samples[7]
    assert sum_period(0, samples)["homes"]["observed_s"].to_list() == [290, 290]


def create_moving_shards(old_end_s, new_start_s, end_s, model_since_s):
    """Return the samples of two shards of 2 homes each, between which home 2 moves."""
    shards = []
    for shard, (counts, first_s) in enumerate([((3, 2), 50), ((2, 3), new_start_s)]):
        old_times_s = (10, 20, 30, old_end_s if shard == 0 else 40)
        shards.append([create_sample(time_s, counts[0], shard) for time_s in old_times_s])
        for time_s in first_s, *range(60, end_s + 1, 10):
            sample = create_sample(time_s, counts[1], shard, 2)
            shards[-1].append(replace(sample, model_since_s=model_since_s))
    return shards


@pytest.mark.parametrize(
    ("new_start_s", "model_since_s"), [(47, 44), (50, 44), (54, 44), (47, None), (47, 3600)]
)
def test_home_that_moves_in_a_partial_period_is_not_counted_twice(new_start_s, model_since_s):
    shards = create_moving_shards(40, new_start_s, 100, model_since_s)
    rows = pl.concat(sum_period(0, samples)["homes"] for samples in shards)

    moved = round_rows(add_rows(rows.filter(id=2)))
    assert select_columns(moved, "observed_s", "net_export_wh") == [(100, 100)]


@pytest.mark.parametrize("old_end_s", [40, 47])  # the old shard can activate the model late
def test_feeders_sum_their_cells_in_the_period_of_a_move(old_end_s):
    shards = create_moving_shards(old_end_s, 54, 300, model_since_s=44)
    feeders = pl.concat(sum_period(0, samples)["feeders"] for samples in shards)
    assert feeders["net_export_wh"].to_list() == [2 * 300 + 44, 2 * 300 + 256]


@pytest.mark.parametrize("sampled_shard", [0, 1])
def test_move_just_after_a_period_starts_counts_once_if_one_shard_has_sampled(sampled_shard):
    energy_wh = 0
    for shard, (old_count, new_count) in enumerate([(3, 2), (2, 3)]):
        samples = [create_sample(1, old_count, shard)] * (shard == sampled_shard)
        for time_s in 5, *range(10, 301, 10):
            samples.append(replace(create_sample(time_s, new_count, shard, 2), model_since_s=3))
        energy_wh += sum_period(0, samples)["feeders"]["net_export_wh"].item()
    assert energy_wh == 5 * 300
