"""A live cluster with a simulated fleet, and SunSpec homes in each resource."""

from datetime import UTC, datetime

import msgspec
import polars as pl

from cellvpp.deployment.hosts import Host
from cellvpp.deployment.provisioning import (
    distribute_field_plan,
    get_host_directory,
    initialise_cluster,
)
from cellvpp.deployment.settings import REAL_SETTLE_S
from cellvpp.gateways.sunspec.trial import write_device_table
from cellvpp.simulator.field_plan import create_field_plan, write_field_plan
from cellvpp.simulator.live.waiting import wait_until_ready
from cellvpp.simulator.scenario import load_scenario
from checks.afternoon.batteries import BatteryHome, read_home
from checks.harness.processes import START_TIMEOUT_S, block_until
from checks.harness.sunspec import serve_homes

SUNSPEC_GATEWAY_ID = 1
SUNSPEC_HOME_COUNT = 90  # of each resource
SUNSPEC_HOST = "host-0"  # its directory has the key of the external gateway


def initialise_hosts(cluster, scenario):
    """As `cellvpp init`, which has no option for an external gateway beside a simulated fleet."""
    hosts = [cluster.create_host(f"host-{node_id}") for node_id in range(3)]
    hosts.append(cluster.create_host("field", nodes=0, fleets=1))
    spec = msgspec.structs.replace(
        scenario.create_cluster_spec(),
        timing=scenario.timing.extend_settle_time(REAL_SETTLE_S),
        external_home_count=1,
        has_external_batteries=True,
    )
    initialise_cluster(cluster.operator, spec, msgspec.convert(hosts, list[Host]))
    write_field_plan(cluster.operator, create_field_plan(scenario))
    distribute_field_plan(cluster.operator)


def register_homes(cluster, feeders_by_resource):
    """Assign battery homes to the SunSpec gateway by a model change. Return them by resource."""
    directory = cluster.path / "model"
    assert cluster.run_command("model", "export", directory) == 0
    table = pl.read_csv(directory / "homes.csv", infer_schema=False)
    cells = pl.read_csv(directory / "cells.csv", infer_schema=False)
    ratings = pl.col("solar_kw", "battery_kw", "battery_kwh", "ev_charger_kw")
    eligible = (
        table.with_columns((ratings.cast(float).fill_null(0) * 1000).round().cast(int))
        .join(cells.select(cell="name", feeder="feeder"), on="cell", maintain_order="left")
        .filter(pl.col("battery_kw") > 0, pl.col("ev_charger_kw") == 0)
    )
    homes = {}
    for resource, feeder_ids in feeders_by_resource.items():
        rows = eligible.filter(pl.col("feeder") == f"feeder-{feeder_ids[0]}")
        rows = rows.head(SUNSPEC_HOME_COUNT).select("name", "solar_kw", "battery_kw", "battery_kwh")
        homes[resource] = [BatteryHome(*row) for row in rows.iter_rows()]
    names = [home.name for each in homes.values() for home in each]
    gateway = pl.when(pl.col("name").is_in(names)).then(SUNSPEC_GATEWAY_ID).otherwise(0)
    table.with_columns(gateway=gateway).write_csv(directory / "homes.csv")
    assert cluster.run_command("model", "apply", directory, "--yes") == 0
    return homes


def start_cluster(cluster, scenario_table, feeders_by_resource):
    """Return the SunSpec homes by resource and a function that reads them, once they are idle."""
    (scenario_path := cluster.path / "scenario.toml").write_bytes(
        msgspec.toml.encode(scenario_table)
    )
    initialise_hosts(cluster, scenario := load_scenario(scenario_path))
    cluster.start_hosts(*(f"host-{node_id}" for node_id in range(3)))
    field_path = get_host_directory(cluster.operator, "field").path
    options = ["--data-dir", str(field_path), "--id", "0", "--scenario", str(scenario_path)]
    start_at = datetime.now(UTC).isoformat()
    cluster.supervisor.start("field", "cellvpp", "fleet", *options, "--start-at", start_at)
    cluster.call_api(lambda client: wait_until_ready(client, scenario.field, START_TIMEOUT_S, 1))

    homes = register_homes(cluster, feeders_by_resource)
    all_homes = [home for each in homes.values() for home in each]
    read_homes = cluster.enter_context(serve_homes(all_homes, read_home))
    write_device_table(table := cluster.path / "devices.csv", all_homes)
    gateway_path = get_host_directory(cluster.operator, SUNSPEC_HOST).path
    options = ["--data-dir", str(gateway_path), "--devices", str(table)]
    cluster.supervisor.start("sunspec", "cellvpp", "gateway", "sunspec", *options)
    cluster.wait_until_ready(scenario.field)
    block_until(lambda: all(each.is_idle() for each in read_homes()), 0.5, START_TIMEOUT_S)
    return homes, read_homes
