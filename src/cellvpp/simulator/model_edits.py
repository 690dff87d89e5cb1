"""Turns an `apply_model` event into a model version, by editing the model's tables."""

from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.stored import StoredGrid
from cellvpp.model import proposal
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.schema import ModelTables
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.model_events import ApplyModelEvent

ADDED_SOLAR_KW: Final = 5.0


def check_event_inputs(events: list[ApplyModelEvent], planning: Planning, timing: Timing) -> None:
    """Raise `InputError` unless each network exists, and the settings stay valid in turn."""
    settings = proposal.ModelSettings(planning, timing)
    for event in events:
        try:
            if event.network and not Path(event.network).exists():
                raise InputError(f"network {event.network} does not exist")
            settings = _update_settings(settings, event)
        except InputError as error:
            raise InputError(f"apply_model event at_s = {event.at_s:g}: {error}") from error


def _update_settings(
    active: ModelIndex | proposal.ModelSettings, event: ApplyModelEvent
) -> proposal.ModelSettings:
    values = proposal.read_settings_file(None, Path(event.network) if event.network else None)
    for name, changes in (("planning", event.planning), ("timing", event.timing)):
        values[name] = values.get(name, {}) | (changes or {})
    return proposal.update_settings(active, values)


def compile_event(
    event: ApplyModelEvent, active: ModelIndex, store: ModelStore, seed: int, version: int = 0
) -> ModelIndex:
    network = Path(event.network) if event.network else None
    changed = proposal.read_proposal(network, _update_settings(active, event))
    grid = changed.source.grid if changed.source else load_whole_grid(active, store)
    tables = edit_tables(tabulate_grid(grid), event, seed, active.version + 1)
    changed = changed._replace(source=StoredGrid(assemble_grid(tables)))
    del grid, tables  # with three phases, they take 500 bytes a home
    return proposal.compile_proposal(active, changed, active.gateways, store, version)


def edit_tables(
    tables: ModelTables, event: ApplyModelEvent, seed: int, version: int
) -> ModelTables:
    """Make each edit to as many elements as allow it, up to its count."""
    generator, suffix = np.random.default_rng([seed, version]), f"-v{version}"

    def draw_names(rows: pl.DataFrame, count: int) -> list[str]:
        positions = generator.choice(len(rows), min(count, len(rows)), replace=False)
        return rows["name"].gather(positions).to_list()

    name, homes = pl.col("name"), tables.homes
    new_solar = draw_names(homes.filter(pl.col("solar_kw").is_null()), event.added_solar_systems)
    removed = draw_names(homes.filter(~pl.col("cell").is_first_distinct()), event.removed_homes)
    added = homes.filter(name.is_in(draw_names(homes, event.added_homes)))
    homes = homes.filter(~name.is_in(removed)).with_columns(
        solar_kw=pl.when(name.is_in(new_solar)).then(ADDED_SOLAR_KW).otherwise("solar_kw")
    )
    tables = tables._replace(homes=pl.concat([homes, added.with_columns(name + suffix)]))
    tables = _resize_transformers(
        tables, draw_names(tables.cells, event.replaced_transformers), event.transformer_factor
    )
    movable = tables.cells.filter(~pl.col("feeder").is_first_distinct())
    for number, cell in enumerate(draw_names(movable, event.added_feeders + event.moved_cells)):
        origin = tables.cells.filter(name == cell)["feeder"].item()
        if number < event.added_feeders:
            destinations = [f"{cell}-feeder{suffix}"]
            tables = _copy_feeder(tables, origin, *destinations)
        else:
            destinations = draw_names(tables.feeders.filter(name != origin), 1)
        for destination in destinations:
            tables = _move_cell(tables, cell, destination)
    return tables


def _resize_transformers(tables: ModelTables, cells: list[str], factor: float) -> ModelTables:
    is_replaced = pl.col("cell").is_in(cells) & pl.col("parent").is_null()
    scale = pl.when(is_replaced).then(factor).otherwise(1.0)
    return tables._replace(
        cell_buses=tables.cell_buses.with_columns(
            pl.col("rating_kva") * scale, pl.col("^(resistance|reactance)_.*$") / scale
        )
    )


def _copy_feeder(tables: ModelTables, origin: str, name: str) -> ModelTables:
    feeder = tables.feeders.filter(name=origin).with_columns(name=pl.lit(name))
    buses = tables.feeder_buses.filter(feeder=origin).with_columns(feeder=pl.lit(name))
    return tables._replace(
        feeders=pl.concat([tables.feeders, feeder]),
        feeder_buses=pl.concat([tables.feeder_buses, buses]),
    )


def _move_cell(tables: ModelTables, cell: str, feeder: str) -> ModelTables:
    """Connect `cell` to the first bus of `feeder`."""
    bus = tables.feeder_buses.filter(feeder=feeder)["name"][0]
    connection = pl.DataFrame({"name": cell, "feeder": feeder, "bus": bus})
    return tables._replace(cells=tables.cells.update(connection, on="name"))
