"""The rows of a home that changes shard, whose true power is known at every second."""

from itertools import pairwise

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from cellvpp.grid.ids import IdList
from cellvpp.history.files import HistoryFiles
from cellvpp.history.spool import IDLE_TIMEOUT_S, SampleSpool
from cellvpp.history.store import HistoryStore
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import COUNTER_MODULUS
from cellvpp.protocol.history import compress_values
from tests.history.support import create_sample

START_S, DURATION_S = 3000, 1500
POWER_W = 3600 * np.random.default_rng(2).integers(1, 4, DURATION_S + 30)
POWER_W[:11] = 3600  # the first sample's power is held
TRUE_WH = POWER_W[:DURATION_S].sum() // 3600
MOVED_HOME = 9


def create_samples(moves, offline_s, reset_s=np.inf):
    """Return the samples of three shards. `moves` has the shard that gets the home at each time."""
    energy_ws = COUNTER_MODULUS - 10**6 + np.cumulative_sum(POWER_W, include_initial=True)
    samples = []
    for since_s, time_s in pairwise(range(0, DURATION_S + 21, 10)):
        move_s, *earlier_s = sorted((each for each in moves if each < time_s), reverse=True)
        for shard in range(3):
            ids = [shard, MOVED_HOME] if moves[move_s] == shard else [shard]
            is_online = np.array([True, time_s not in offline_s][: len(ids)])
            power_w = POWER_W[time_s] * is_online
            sample = create_sample(
                START_S + time_s,
                len(ids),
                shard,
                1 + len(earlier_s),
                is_observed=is_online,
                net_export_w=power_w,
            )
            counters = [energy_ws[time_s] % COUNTER_MODULUS, 0, UNKNOWN, int(time_s > reset_s), 0]
            counters = np.where(is_online, np.c_[counters], np.c_[[*4 * [UNKNOWN], 0]])
            samples.append(
                replace(
                    sample,
                    ids=sample.ids._replace(homes=IdList.from_array(np.int32(ids))),
                    since_s=START_S + since_s if since_s else None,
                    counter_parts=[compress_values(counters.astype(np.int32))],
                    read_at_s=sample.time_s,
                    model_since_s=START_S + move_s,
                )
            )
    return samples


def sum_energy_wh(root, samples, stalled_s=()):
    """Return the moved home's rows plus backfill. Shard 0 sums nothing during `stalled_s`."""
    for sample in samples:
        spool, time_s = SampleSpool(HistoryFiles(root)), sample.time_s - START_S
        spool.store_sample(sample)
        if time_s % 300 == 20 and not (sample.shard == 0 and time_s in stalled_s):
            for now_s in 0, IDLE_TIMEOUT_S + 1:
                spool.finish_periods(f"samples/{sample.shard}", now_s)
    periods_s = range(START_S, START_S + DURATION_S, 300)
    rows = HistoryStore(HistoryFiles(root)).read_rows("homes", MOVED_HOME, periods_s)
    return rows.select(pl.sum_horizontal("net_export_wh", "backfill_net_export_wh").sum()).item()


@pytest.mark.parametrize(
    ("moves", "offline_s"),
    [
        ({0: 0, 155: 1}, ()),
        ({0: 0, 155: 1}, range(100, 200)),
        ({0: 0, 155: 1}, range(100, 1000)),
        ({0: 0, 295: 1}, range(250, 400)),
        ({0: 0, 305: 1}, range(250, 400)),
        ({0: 0, 315: 1}, range(250, 400)),
        ({0: 0, 155: 1, 215: 2}, range(100, 280)),
        ({0: 0, 155: 1, 455: 2}, range(100, 900)),
        ({0: 0, 155: 1, 255: 2}, [*range(100, 200), *range(230, 400)]),
        ({0: 0, 125: 1, 185: 0, 245: 1}, [*range(100, 150), *range(170, 280)]),
    ],
)
def test_rows_and_backfill_of_all_shards_add_up_to_the_counters(tmp_path, moves, offline_s):
    energy_wh = sum_energy_wh(tmp_path, create_samples(moves, offline_s))
    assert energy_wh == pytest.approx(TRUE_WH, abs=2)


def test_late_summation_of_the_old_shard_only_delays_the_backfill(tmp_path):
    samples = create_samples({0: 0, 155: 1}, range(100, 200))
    assert sum_energy_wh(tmp_path, samples, range(1000)) == pytest.approx(TRUE_WH, abs=2)


def test_counters_of_different_epochs_are_not_subtracted(tmp_path):
    samples = create_samples({0: 0, 155: 1}, range(100, 200), reset_s=170)
    missing_wh = (POWER_W[90:200].sum() - 10 * POWER_W[200]) // 3600
    assert sum_energy_wh(tmp_path, samples) == pytest.approx(TRUE_WH - missing_wh, abs=2)
