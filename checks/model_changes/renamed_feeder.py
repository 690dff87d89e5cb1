"""Check that a renamed feeder keeps its limit: python -m checks.model_changes.renamed_feeder

A change that both renames and splits a feeder must be refused. The same edit in two changes must
leave the id, the limit and the derate with the renamed feeder. The run takes about 2 minutes.
"""

import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import polars as pl

from cellvpp.audit.records import FieldRecord, HomeNames, TraceStep
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.records import RecordReader
from cellvpp.simulator.scenario import load_scenario
from checks.harness.live_cluster import LiveCluster

LIMIT_W = 100_000
RATING_FACTOR = 0.3
SCENARIO = {
    "grid": {"homes": 1200, "cells": 12, "feeders": 4},
    "start_time": "12:00",
    "duration_s": 3600,
    "trace": True,
}


def edit_table(directory, name, edit):
    path = directory / f"{name}.csv"
    edit(pl.read_csv(path, infer_schema=False)).write_csv(path)


def rename_feeder(directory):
    for table, column in (("feeders", "name"), ("feeder_buses", "feeder"), ("cells", "feeder")):
        renamed = pl.col(column).replace("feeder-1", "north")
        edit_table(directory, table, lambda rows, renamed=renamed: rows.with_columns(renamed))


def split_feeder(directory):
    """Move the smallest cell to a copy of the feeder, which is listed first."""
    for table, column in (("feeders", "name"), ("feeder_buses", "feeder")):

        def add_copy(rows, column=column):
            copy = rows.filter(pl.col(column) == "north")
            return pl.concat([copy.with_columns(pl.lit("east").alias(column)), rows])

        edit_table(directory, table, add_copy)
    feeder = pl.when(pl.col("name") == "cell-5").then(pl.lit("east")).otherwise("feeder")
    edit_table(directory, "cells", lambda rows: rows.with_columns(feeder=feeder))


def apply_edits(cluster, name, *edits):
    """Return the exit code of `model apply`."""
    directory = cluster.path / name
    assert cluster.run_command("model", "export", directory) == 0
    for edit in edits:
        edit(directory)
    return cluster.run_command("model", "apply", directory, "--yes")


def read_true_exports_w(cluster):
    """Return the net export of each home in its shard's newest step, by name."""
    records = get_host_directory(cluster.operator, "field").records
    names, steps = {}, {}
    for _, record in RecordReader(records, "gateway-0", FieldRecord).read_new():
        if isinstance(record, HomeNames):
            names[record.shard] = record.names
        elif isinstance(record, TraceStep):
            steps[record.shard] = list(
                zip(names[record.shard], record.net_export_w.tolist(), strict=True)
            )
    return {name: export_w for step in steps.values() for name, export_w in step}


def read_true_export_w(cluster, home_names):
    exports_w = read_true_exports_w(cluster)
    return sum(exports_w[name] for name in home_names)


def start_cluster(cluster, scenario):
    hosts = [cluster.create_host(f"host-{node_id}") for node_id in range(3)]
    cluster.initialise_cluster(scenario, [*hosts, cluster.create_host("field", nodes=0, fleets=1)])
    cluster.start_hosts(*(host["name"] for host in hosts))
    field = get_host_directory(cluster.operator, "field").path
    options = [
        "--data-dir",
        str(field),
        "--id",
        "0",
        "--scenario",
        str(cluster.path / "scenario.toml"),
    ]
    start_at = datetime.now(UTC).isoformat()
    cluster.supervisor.start("field", "cellvpp", "fleet", *options, "--start-at", start_at)
    cluster.wait_until_ready(load_scenario(cluster.path / "scenario.toml").field)


def start_limited_cluster(cluster, scenario):
    start_cluster(cluster, scenario)
    limit = ["storm", "--feeder", "feeder-1", "--export-mw", LIMIT_W / 1e6]
    assert cluster.run_command("limit", "set", *limit) == 0
    cluster.call_api(lambda client: client.derate_feeder(1, RATING_FACTOR))


def check_rename(cluster):
    start_limited_cluster(cluster, SCENARIO)
    assert apply_edits(cluster, "both", rename_feeder, split_feeder) == 2
    assert cluster.call_api(lambda client: client.get_model()).version == 1
    assert apply_edits(cluster, "renamed", rename_feeder) == 0
    assert apply_edits(cluster, "split", split_feeder) == 0

    time.sleep(25)  # for the limits of a feeder that had lost its limit to grow
    feeder = cluster.call_api(lambda client: client.get_feeder(1))
    assert (feeder.name, round(feeder.rating_factor, 6)) == ("north", RATING_FACTOR)
    homes = pl.read_csv(cluster.path / "split" / "homes.csv", infer_schema=False)
    names = homes.filter(pl.col("cell").is_in(["cell-3", "cell-4"]))["name"]
    export_w = read_true_export_w(cluster, names)
    print(f"feeder north exports {export_w / 1e3:.0f} kW under a limit of {LIMIT_W / 1e3:.0f} kW")
    assert export_w <= LIMIT_W


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, LiveCluster(Path(path)) as live_cluster:
        check_rename(live_cluster)
