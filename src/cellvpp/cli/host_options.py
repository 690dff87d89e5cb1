"""What the commands that provision hosts and run their processes share."""

from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.errors import InputError
from cellvpp.runtime.transport.handshake import PeerKind
from cellvpp.simulator.field_events import check_event
from cellvpp.simulator.field_plan import FieldPlan, create_field_plan, read_field_plan
from cellvpp.simulator.fleet.profiles import check_field_profiles
from cellvpp.simulator.scenario import load_scenario

HostsPath = Annotated[
    Path, typer.Argument(metavar="HOSTS", help="A TOML file with one `hosts` table per machine.")
]
OperatorPath = Annotated[
    Path,
    typer.Option("--data-dir", envvar="CELLVPP_DATA_DIR", help="The output directory of `init`."),
]
HostPath = Annotated[
    Path,
    typer.Option("--data-dir", envvar="CELLVPP_DATA_DIR", help="This host's copy of hosts/NAME."),
]
ProcessId = Annotated[int | None, typer.Option("--id", help="Default: the only one of this host.")]
FieldScenario = Annotated[
    str | None, typer.Option("--scenario", help="The scenario whose field events the fleet plays.")
]
StartAt = Annotated[
    str | None,
    typer.Option(help="The scenario's first dispatch, such as 2027-01-08T12:00:00Z."),
]


def choose_process_id(directory: ClusterDirectory, kind: PeerKind, process_id: int | None) -> int:
    if process_id is not None:
        return process_id
    local_ids = [peer.id for peer in directory.list_local_peers() if peer.kind == kind]
    if len(local_ids) != 1:
        raise InputError(f"this host's {kind} ids are {local_ids}; pass --id or use `cellvpp host`")
    return local_ids[0]


def load_field_plan(
    directory: ClusterDirectory, scenario_name: str | None, start_at: str | None
) -> FieldPlan:
    """Return the plan of a scenario. Without one, the stored field starts now, with no events."""
    if scenario_name is None and start_at is None:
        stored, now_s = read_field_plan(directory), datetime.now().timestamp()
        return FieldPlan(
            origin_s=now_s, seed=stored.seed, start_time_s=stored.start_time_s, field=stored.field
        )
    if scenario_name is None or start_at is None:
        raise InputError("--scenario and --start-at must be given together")
    scenario = load_scenario(scenario_name)
    index = directory.load_index()
    scenario.field.check_phase_count(index.phase_count)
    check_field_profiles(scenario.field, index)
    for event in scenario.field_events:
        check_event(event, index.layout)
    return create_field_plan(scenario, parse_start_time(start_at))


def parse_start_time(text: str) -> float:
    """Return the Unix time of an ISO 8601 time with a zone."""
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        time = None
    if time is None or time.tzinfo is None:
        raise InputError(f"--start-at {text!r} must be a time with a zone: 2027-01-08T12:00:00Z")
    return time.timestamp()


def print_hosts(config: ClusterConfig, host_names: list[str], operator_path: Path) -> None:
    for name in host_names:
        peer_names = ", ".join(peer.name for peer in config.list_peers(name))
        typer.echo(f"  {operator_path / 'hosts' / name}: {peer_names}")
