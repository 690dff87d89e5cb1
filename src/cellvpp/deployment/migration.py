"""Converts a data directory of 0.1.0 or 0.2.0, whose cluster file described the grid itself.

Their logs, keys and tokens are valid as they are. The migration compiles the grid into the first
model version, in which ids equal the old positions, and then replaces the cluster file. That last
step is atomic, so an interrupted migration is simply run again.
"""

from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, Final

import msgspec
from msgspec.structs import replace

from cellvpp.deployment.cluster_directory import BACKUP_NAME, ClusterDirectory
from cellvpp.deployment.cluster_file import FORMAT_VERSION, ClusterConfig, read_toml_file
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.hosts import compile_first_model
from cellvpp.deployment.provisioning import distribute_config
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import GridSource, open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.index import save_index
from cellvpp.protocol.timing import Timing

# Live leases and the desk depend on these.
_FIXED_TIMING_KEYS: Final = (
    "envelope_lease_s",
    "grant_lease_s",
    "renewal_s",
    "margins",
    "dispatch_interval_s",
    "baseline_memory_s",
)


class _ModelTables(msgspec.Struct, frozen=True):
    """The keys of a version 1 cluster file that the model index replaces."""

    grid_fingerprint: str
    shard_count: int
    grid: GridSpec
    planning: Planning
    timing: dict[str, Any]


def migrate_directory(directory: ClusterDirectory, report: Callable[[str], object]) -> None:
    """Migrate `directory` unless it is current, and the hosts' directories below it."""
    if directory.read_format_version() != 1:
        return
    tables = read_toml_file(directory.cluster_file, _ModelTables)
    config = _read_other_keys(directory)
    with ExitStack() as locks:
        for name in ("launcher", *(f"node-{node.id}" for node in config.nodes)):
            locks.enter_context(directory.lock(name))
        report(f"Migrating {directory.path}.")
        source, timing = _open_source(directory, tables), _convert_timing(tables.timing, report)
        index = compile_first_model(
            source, tables.planning, timing, tables.shard_count, config.gateways, directory.store
        )
        index = replace(index, has_unlogged_defaults=True)
        config = replace(config, model_digest=save_index(directory.store, index))
        backup_file = directory.path / BACKUP_NAME / directory.cluster_file.name
        write_file_atomically(backup_file, directory.cluster_file.read_bytes())
        for path in directory.path.rglob("network-*.npz"):  # they name the homes
            path.chmod(0o600)
        if (directory.path / "hosts").is_dir():
            distribute_config(directory, config)
        directory.save_config(config)


def _read_other_keys(directory: ClusterDirectory) -> ClusterConfig:
    keys = read_toml_file(directory.cluster_file, dict[str, Any])
    for key in _ModelTables.__struct_fields__:
        del keys[key]
    keys |= {"format_version": FORMAT_VERSION, "model_digest": ""}
    try:
        return msgspec.convert(keys, ClusterConfig)
    except msgspec.ValidationError as error:
        raise InputError(f"{directory.cluster_file}: {error}") from error


def _open_source(directory: ClusterDirectory, tables: _ModelTables) -> GridSource:
    spec = tables.grid
    if spec.network is not None:  # the archive is named after its content, and has checksums
        return open_grid(replace(spec, network=str(directory.path / spec.network)))
    source = open_grid(spec)
    if source.fingerprint != tables.grid_fingerprint:
        raise InputError(
            f"the [grid] of {directory.cluster_file} has the fingerprint {source.fingerprint}, "
            f"but the logs belong to {tables.grid_fingerprint}"
        )
    return source


def _convert_timing(stored: dict[str, Any], report: Callable[[str], object]) -> Timing:
    """Return the `stored` timing, with new dispatch timeouts if its values contradict."""
    try:
        timing = msgspec.convert(stored, Timing)
        timing.check_minimums()
        return timing
    except (msgspec.ValidationError, InputError) as error:
        report(f"The dispatch timeouts of [timing] are reset, because {error}.")
    default, renewal_s = Timing(), stored["renewal_s"]
    timeouts = {
        "retry_s": min(default.retry_s, renewal_s / 2),
        "target_validity_s": max(
            default.target_validity_s, 3 * stored["dispatch_interval_s"], renewal_s / 2
        ),
    }
    return msgspec.convert({key: stored[key] for key in _FIXED_TIMING_KEYS} | timeouts, Timing)
