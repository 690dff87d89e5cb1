"""Compiles a user's network and settings into the version that follows the active one."""

import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.model.bundle import load_bundle, load_grid
from cellvpp.model.compiler import compile_next_version
from cellvpp.model.imported_keys import check_imported_keys
from cellvpp.model.index import GatewayRange, ModelIndex
from cellvpp.model.parallel import choose_job_mapper
from cellvpp.model.store import MemoryStore, ModelStore
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.cap_check import check_caps
from cellvpp.model.tables.files import is_model_directory, read_tables
from cellvpp.protocol.timing import Timing

SETTINGS_FILE_NAME: Final = "model.toml"
_ROUNDING_PU: Final = 1e-6  # of a setpoint in float32


class ModelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The values of a version that are not in its network. `grid` has an import's options."""

    planning: Planning
    timing: Timing
    grid: GridSpec = GridSpec()


class Proposal(NamedTuple):
    """The input of the next version."""

    source: StoredGrid | None  # None keeps the active network
    settings: ModelSettings
    notes: Sequence[str] = ()  # an import's assumptions and warnings
    is_from_tables: bool = False  # which also hold the unchanged values of the active version
    is_imported: bool = False  # `source` was converted with `settings`


def update_settings(active: ModelIndex | ModelSettings, values: dict[str, Any]) -> ModelSettings:
    """Return the settings of `active`, with the keys that `values` has replaced."""
    current = msgspec.to_builtins(ModelSettings(active.planning, active.timing))
    try:
        return msgspec.convert(_merge_tables(current, values), ModelSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid settings: {error}") from error


def find_settings_file(network: Path | None) -> Path | None:
    path = network / SETTINGS_FILE_NAME if network else None
    return path if path and path.is_file() else None


def read_settings_file(path: Path | None, network: Path | None) -> dict[str, Any]:
    """Read `path`, or else the settings file among the tables of `network`, if it has one.

    The paths in `[grid]` are relative to the file, and its `network` defaults to the argument.
    """
    path = path or find_settings_file(network)
    try:
        values = tomllib.loads(path.read_text(encoding="utf-8-sig")) if path else {}
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    if path and isinstance(grid := values.get("grid"), dict):
        for key in ("network", "register"):
            if isinstance(grid.get(key), str):
                grid[key] = str(path.parent / grid[key])
        if network:
            grid.setdefault("network", str(network))
    return values


def read_proposal(
    network: Path | None, settings: ModelSettings, register: Path | None = None
) -> Proposal:
    """Read a model's tables, or import a network in any other format, with its `register`."""
    spec = settings.grid
    network = _select_network(network, spec)
    if register or spec.register:
        if network is None or is_model_directory(network):
            raise InputError("a register needs a network file; in exported tables, edit homes.csv")
        path = str(register or spec.register)
        spec = msgspec.structs.replace(spec, network=str(network), register=path)
    if network is None:
        return Proposal(None, settings)
    if is_model_directory(network):
        source = StoredGrid(assemble_grid(read_tables(network)))
        # The tables may be older than the active model, and `settings` may replace their file.
        values = {"planning": read_settings_file(None, network).get("planning", {})}
        exported = update_settings(settings, values).planning
        check_imported_keys(exported, settings.planning, [source.grid])
        return Proposal(source, settings, is_from_tables=True)
    imported = import_cluster_grid(network, spec, settings.planning)
    settings = msgspec.structs.replace(settings, planning=imported.planning)
    return Proposal(imported.source, settings, imported.notes, is_imported=True)


def _select_network(argument: Path | None, spec: GridSpec) -> Path | None:
    """Return the network to read, or raise `InputError` if a key of `spec` would have no effect."""
    network = argument if spec.network is None else Path(spec.network)
    if argument and network and argument.resolve() != network.resolve():
        raise InputError(f"the network is {argument}, but grid.network is {network}; give only one")
    keys = msgspec.to_builtins(spec).keys() - {"network", "register"}
    if keys and (network is None or is_model_directory(network)):
        raise InputError(f"grid.{min(keys)} applies only to the import of a network file")
    return network


def compile_proposal(
    active: ModelIndex,
    proposal: Proposal,
    gateways: Sequence[GatewayRange],
    store: ModelStore,
    version: int = 0,
) -> ModelIndex:
    source, settings = proposal.source, proposal.settings
    if settings.timing.renewal_s != active.timing.renewal_s:
        settings.timing.check_maximum_renewal()
    phase_count = (source or active).phase_count
    if phase_count != active.phase_count:
        raise InputError(
            f"the network has phase_count = {phase_count}, "
            f"but the cluster was initialised with {active.phase_count}"
        )
    if not proposal.is_imported:
        grids = (load_grid(store, shard.bundle_digest) for shard in active.shards)
        check_imported_keys(active.planning, settings.planning, grids)
    if source and settings.planning.source_voltage_pu == active.planning.source_voltage_pu:
        _check_source_band(active, source, store)
    if source and proposal.is_from_tables:
        check_caps(source.grid, (load_grid(store, shard.bundle_digest) for shard in active.shards))
    is_on_disk = not isinstance(store, MemoryStore)
    map_jobs = choose_job_mapper(active.layout, phase_count) if is_on_disk else map
    return compile_next_version(
        active,
        source,
        settings.planning,
        settings.timing,
        gateways,
        store,
        map_jobs=map_jobs,
        version=version,
    )


def check_withholding(active: ModelIndex, index: ModelIndex, store: ModelStore) -> None:
    """Raise `InputError` if load alone can violate a limit in `index` where it could not before.

    A new home loses nothing, so it counts only if its cell had no withheld home.
    """
    pairs = [
        (load_bundle(store, old.bundle_digest), load_bundle(store, new.bundle_digest))
        for old, new in zip(active.shards, index.shards, strict=True)
        if old.bundle_digest != new.bundle_digest
    ]
    old_ids = np.concatenate([[], *(old.grid.ids.homes for old, _ in pairs)])
    for direction, direction_name in enumerate(("export", "import")):
        known_ids = [
            np.asarray(old.grid.ids.homes)[~old.withholding.is_allowed[direction]]
            for old, _ in pairs
            if old.withholding.violations
        ]
        for _, new in pairs:
            if not new.withholding.violations:
                continue
            is_known = np.isin(new.grid.ids.homes, np.concatenate([[], *known_ids]))
            home_start = new.grid.lv.connection_start
            is_cell_known = np.logical_or.reduceat(is_known, home_start[:-1])
            is_added = ~np.isin(new.grid.ids.homes, old_ids)
            is_known |= is_added & is_cell_known.repeat(np.diff(home_start))
            if len(homes := np.flatnonzero(~new.withholding.is_allowed[direction] & ~is_known)):
                violation = new.withholding.violations[new.withholding.cause[direction, homes[0]]]
                raise InputError(
                    f"the model is unsafe before any dispatch: {violation.describe()}; "
                    f"with --allow-withholding, {new.grid.get_home_name(homes[0])} and at least "
                    f"{len(homes) - 1:,} more homes get an {direction_name} limit of zero instead"
                )


def _check_source_band(active: ModelIndex, source: StoredGrid, store: ModelStore) -> None:
    """Raise `InputError` if a source leaves the active band, which would override its setpoint.

    Releases up to 0.4.0 also stored a band that they had derived from the setpoints.
    """
    if (band_pu := active.planning.source_voltage_pu) is None:
        return
    planning = msgspec.structs.replace(
        active.planning, source_voltage_pu=None, ambiguous_tap_factor=1.0
    )
    grids = [load_grid(store, shard.bundle_digest) for shard in active.shards]
    setpoints_pu = np.concatenate([grid.source_voltage_pu for grid in grids])
    old_pu = planning.get_source_range_pu(setpoints_pu.tolist())
    new_pu = planning.get_source_range_pu(source.grid.source_voltage_pu.tolist())
    min_pu, max_pu = band_pu[0] - _ROUNDING_PU, band_pu[1] + _ROUNDING_PU
    if new_pu[0] < min_pu <= old_pu[0] or old_pu[1] <= max_pu < new_pu[1]:
        raise InputError(
            f"the network's sources are at {new_pu[0]:.4f} to {new_pu[1]:.4f} pu, outside "
            f"planning.source_voltage_pu = [{band_pu[0]:.4f}, {band_pu[1]:.4f}], which overrides "
            "them; state another band, with room for their tolerance, in the settings"
        )


def _merge_tables(base: dict[str, Any], changes: dict[str, Any]) -> dict[str, Any]:
    merged = base | changes
    for key, value in changes.items():
        if isinstance(value, dict) and isinstance(base.get(key), dict):
            merged[key] = _merge_tables(base[key], value)
    return merged
