"""Open bugs of summation."""

import shutil
from contextlib import suppress

import numpy as np
import polars as pl

from cellvpp.history.files import HistoryFiles
from cellvpp.history.spool import SampleSpool
from cellvpp.history.store import HistoryStore
from tests.history.support import create_chain
from tests.history.test_counters import create_samples, sum_samples, sum_with_backfill_wh
from tests.known_issues import mark_known_issue


@mark_known_issue("recover-backfills-stored-rows: the checkpoint is older than the stored row")
def test_backfill_after_a_recovery_omits_the_time_of_a_stored_row(tmp_path):
    power_w = np.full(1000, 3600)
    sum_samples(tmp_path / "lost", create_samples(power_w, range(0, 621, 10)))
    samples = create_samples(power_w, [*range(0, 561, 10), *range(750, 921, 10)])
    survivor = tmp_path / "survivor"
    sum_samples(survivor, samples[:56])
    shutil.copytree(tmp_path / "lost/homes", survivor / "homes", dirs_exist_ok=True)

    rows = sum_samples(survivor, samples[56:])

    assert sum_with_backfill_wh(rows) <= 901


def test_feeder_whose_limits_sum_to_3000_mw_gets_a_row(tmp_path):
    spool = SampleSpool(files := HistoryFiles(tmp_path))
    for sample in create_chain(range(0, 321, 10), home_count=1000, export_limit_w=3_000_000):
        spool.store_sample(sample)

    with suppress(pl.exceptions.InvalidOperationError):
        spool.finish_periods("samples/0", 0)

    assert len(HistoryStore(files).read_rows("feeders", 0, range(0, 300, 300))) == 1
