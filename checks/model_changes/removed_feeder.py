"""Check that switching keeps a feeder's limit: python -m checks.model_changes.removed_feeder

A change that removes a limited or derated feeder must be refused. A limit on its cells must hold
after they are switched to its neighbour and back. The run takes about 2 minutes.
"""

import tempfile
import time
from pathlib import Path

import polars as pl

from checks.harness.live_cluster import LiveCluster
from checks.model_changes.renamed_feeder import (
    LIMIT_W,
    SCENARIO,
    edit_table,
    read_true_export_w,
    start_limited_cluster,
)

GRID = {"homes": 600, "cells": 12, "feeders": 6, "size_skew": 0.0}  # two feeders in each shard


def remove_feeder(directory):
    is_moved = pl.col("feeder") == "feeder-1"
    edit_table(directory, "feeders", lambda rows: rows.filter(pl.col("name") != "feeder-1"))
    edit_table(directory, "feeder_buses", lambda rows: rows.filter(~is_moved))
    feeder = pl.col("feeder").replace("feeder-1", "feeder-0")
    bus = pl.when(is_moved).then(pl.lit("bus-0")).otherwise("bus")
    edit_table(directory, "cells", lambda rows: rows.with_columns(feeder, bus=bus))


def check_removal(cluster):
    start_limited_cluster(cluster, SCENARIO | {"grid": GRID})
    normal, switched = cluster.path / "normal", cluster.path / "switched"
    for directory in (normal, switched):
        assert cluster.run_command("model", "export", directory) == 0
    remove_feeder(switched)
    cells = pl.read_csv(normal / "cells.csv").filter(feeder="feeder-1")["name"].to_list()
    limit = [*(f"--cell={name}" for name in cells), "--export-mw", LIMIT_W / 1e6]

    def apply_tables(directory):
        return cluster.run_command("model", "apply", directory, "--yes", "--allow-withholding")

    def check_refusal(expected_error):
        assert apply_tables(switched) == 2
        model = cluster.call_api(lambda client: client.get_model())
        assert model.version == 1 and expected_error in model.change.error

    check_refusal("limit storm names feeder 1")
    assert cluster.run_command("limit", "set", "storm", *limit) == 0
    check_refusal("feeder 1 would lose its derate")
    cluster.call_api(lambda client: client.derate_feeder(1, 1))
    assert apply_tables(switched) == apply_tables(normal) == 0

    time.sleep(25)  # for the limits of homes that had left the limit to grow
    homes = pl.read_csv(normal / "homes.csv", infer_schema=False)
    export_w = read_true_export_w(cluster, homes.filter(pl.col("cell").is_in(cells))["name"])
    print(f"feeder-1 exports {export_w / 1e3:.0f} kW under a limit of {LIMIT_W / 1e3:.0f} kW")
    assert export_w <= LIMIT_W


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
        check_removal(live_cluster)
