"""Stores and sums the samples of a virtual cluster, as a node's history writer does."""

import polars as pl

from cellvpp.history.files import SAMPLE_KIND, HistoryFiles
from cellvpp.history.rows import add_rows, deduplicate_rows, round_rows
from cellvpp.history.spool import SampleSpool


class VirtualHistory:
    """Takes the samples of every node, as a replica has them after a repair."""

    def __init__(self, cluster, directory):
        self._cluster, self._files = cluster, HistoryFiles(directory)
        self._spool = SampleSpool(self._files)
        self.receivers = {}  # the node ids, by the sample's shard and time
        cluster.environment.step_observers.append(self._observe_step)

    def read_rows(self, axis):
        """Return a row for each element and finished period."""
        rows = pl.read_parquet(self._files.root / axis / "*/*.parquet")
        return round_rows(add_rows(deduplicate_rows(rows)))

    def _observe_step(self, address, output):
        for sample in getattr(output, "history", ()):
            if (key := (sample.shard, sample.time_s)) not in self.receivers:
                self._spool.store_sample(sample)
                self._spool.finish_periods(
                    f"{SAMPLE_KIND}/{sample.shard}", self._cluster.loop.now_s
                )
            self.receivers.setdefault(key, set()).add(address)
