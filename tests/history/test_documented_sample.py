"""The sample in `docs/history.md` runs as written, with only the required packages."""

import re
import sys
from pathlib import Path

import polars as pl
import pytest

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/history.md"


@pytest.mark.parametrize(
    ("sample_counts", "expected_s"), [((9, 5), 200), ((9, None), 300), ((None, None), 300)]
)
def test_sample_keeps_the_best_copy_of_a_row(tmp_path, monkeypatch, sample_counts, expected_s):
    (directory := tmp_path / "history/node-0/homes/0").mkdir(parents=True)
    for observed_s, sample_count in zip((200, 300), sample_counts, strict=True):
        row = {"id": 1, "start": 0, "shard": 0, "observed_s": observed_s}
        row |= {} if sample_count is None else {"sample_count": sample_count}
        pl.DataFrame([row]).write_parquet(directory / f"{observed_s}.parquet")
    (sample,) = re.findall(r"```python\n(.*?)```", DOCUMENT_PATH.read_text(), re.DOTALL)
    monkeypatch.chdir(tmp_path)
    for name in ("pandas", "pyarrow"):
        monkeypatch.setitem(sys.modules, name, None)

    exec(sample, variables := {})

    assert variables["rows"]["observed_s"].to_list() == [expected_s]
