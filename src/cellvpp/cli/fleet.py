"""`cellvpp fleet`: one gateway with its simulated homes."""

from cellvpp.cli.host_options import (
    FieldScenario,
    HostPath,
    ProcessId,
    StartAt,
    choose_process_id,
    load_field_plan,
)
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.simulator.fleet_process import run_fleet


def run_command(
    host_path: HostPath,
    gateway_id: ProcessId = None,
    scenario_name: FieldScenario = None,
    start_at: StartAt = None,
) -> None:
    """Run one gateway with its simulated homes until SIGINT or SIGTERM."""
    directory = ClusterDirectory(host_path)
    plan = load_field_plan(directory, scenario_name, start_at)
    run_fleet(directory, choose_process_id(directory, "gateway", gateway_id), plan)
