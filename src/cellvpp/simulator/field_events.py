"""Scenario events that act on homes, their links and the network.

The selection functions depend only on the event, the layout and the seed, so every process
derives the same cells and feeders.
"""

import math
import sys
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec
import numpy as np
import xxhash

from cellvpp.errors import InputError
from cellvpp.grid.model import Layout
from cellvpp.numerics.arrays import EV_CHARGER, SOLAR, Float32Array, Int32Array, Int64Array

Count = Annotated[int, msgspec.Meta(ge=1)]
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=sys.float_info.max)]


class Event(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="kind"
):
    """Starts `at_s` after the first dispatch and is undone `duration_s` later, if that is set."""

    at_s: Seconds
    duration_s: Seconds | None = None

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def end_s(self) -> float:
        return math.inf if self.duration_s is None else self.at_s + self.duration_s

    def is_active(self, time_s: float) -> bool:
        return self.at_s <= time_s < self.end_s


class CloudEdge(Event, frozen=True, kw_only=True, tag="cloud_edge"):
    """A cloud covers a contiguous area within `ramp_s`, and clears at the same speed."""

    solar_systems: Count
    ramp_s: Seconds = 30.0
    irradiance: Fraction = 0.2  # of clear sky


class EvSurge(Event, frozen=True, kw_only=True, tag="ev_surge"):
    """Vehicles that need a long charge connect within `ramp_s`, in a contiguous area."""

    ev_chargers: Count
    ramp_s: Seconds = 0.0


class HeatWave(Event, frozen=True, kw_only=True, tag="heat_wave"):
    """Uncontrolled load grows to `factor` times within `ramp_s`, and falls likewise."""

    factor: Annotated[float, msgspec.Meta(ge=0, le=100)]
    ramp_s: Seconds = 0.0


class DerateFeeders(Event, frozen=True, kw_only=True, tag="derate_feeders"):
    """Multiplies the rating of some feeders by `factor`."""

    feeders: Count
    factor: Annotated[float, msgspec.Meta(gt=0, le=1)]


class SourceVoltage(Event, frozen=True, kw_only=True, tag="source_voltage"):
    """Adds `step_pu` to the source voltage of some feeders."""

    feeders: Count
    step_pu: Annotated[float, msgspec.Meta(ge=-0.2, le=0.2)]


class SwitchUnmetered(Event, frozen=True, kw_only=True, tag="switch_unmetered"):
    """Scales the network's power that belongs to no home, on every feeder at once."""

    load_factor: Annotated[float, msgspec.Meta(ge=0, le=2)] = 1.0  # 2 is its size in the file
    generation_factor: Fraction = 1.0  # of capacitors and generators


class CutCells(Event, frozen=True, kw_only=True, tag="cut_cells"):
    """Disconnects some cells from their devices or from their feeder."""

    cells: Count
    link: Literal["devices", "feeder"] = "devices"


class FieldLink(Event, frozen=True, kw_only=True, tag="field_link"):
    """Impairs the link to each home of some cells, or of every cell if `cells` is not set."""

    cells: Count | None = None
    loss: Fraction = 0.0  # of the messages in each direction
    duplicate: Fraction = 0.0
    delay_s: Annotated[float, msgspec.Meta(ge=0, le=600)] = 0.0  # the slowest home's, each way
    offline: Fraction = 0.0  # of the homes, for the whole event


class RebootDevices(Event, frozen=True, kw_only=True, tag="reboot_devices"):
    """Restarts the controllers of the homes that own `devices` devices.

    They lose their lease and setpoints, and stay offline for `duration_s` if that is set.
    """

    devices: Count

    @property
    def end_s(self) -> float:
        return self.at_s + (self.duration_s or 0.0)


class UnresponsiveDevices(Event, frozen=True, kw_only=True, tag="unresponsive_devices"):
    """A further `fraction` of all devices acknowledges setpoints and does not follow them."""

    fraction: Fraction


class MeterFault(Event, frozen=True, kw_only=True, tag="meter_fault"):
    """Falsifies the meter readings of consecutive cells, as a gateway has; by default of all."""

    cells: Count | None = None
    factor: Annotated[float, msgspec.Meta(ge=-10, le=10)] | None = None  # None: they freeze


class VoltageReadingFault(Event, frozen=True, kw_only=True, tag="voltage_reading_fault"):
    """Falsifies the voltage that one home reports."""

    home: Annotated[int, msgspec.Meta(ge=0)]
    voltage_pu: Annotated[float, msgspec.Meta(ge=0, le=2)] | None = None  # None: it freezes


FieldEvent = (
    CloudEdge
    | EvSurge
    | HeatWave
    | DerateFeeders
    | SourceVoltage
    | SwitchUnmetered
    | CutCells
    | FieldLink
    | RebootDevices
    | UnresponsiveDevices
    | MeterFault
    | VoltageReadingFault
)


def check_event(event: FieldEvent, layout: Layout) -> None:
    """Raise `InputError` if `event` affects more of something than the grid has."""
    totals = {
        "solar_systems": layout.device_counts[:, SOLAR].sum(),
        "ev_chargers": layout.device_counts[:, EV_CHARGER].sum(),
        "devices": layout.device_counts.sum(),
        "cells": len(layout.home_start) - 1,
        "feeders": len(layout.cell_start) - 1,
    }
    for field, total in totals.items():
        count = getattr(event, field, None)
        if count is not None and count > total:
            raise InputError(
                f"{event.kind} event at_s = {event.at_s:g} has {field} = {count}, "
                f"but the grid has only {total}"
            )
    if isinstance(event, VoltageReadingFault) and event.home >= layout.home_start[-1]:
        raise InputError(
            f"{event.kind} event at_s = {event.at_s:g} has home = {event.home}, "
            f"but homes are 0 to {layout.home_start[-1] - 1}"
        )


def create_generator(event: FieldEvent, seed: int) -> np.random.Generator:
    """Return the random stream of `event`, which differs with its kind and its start time."""
    key = f"{seed} {event.kind} {float(event.at_s)} {getattr(event, 'link', '')}"
    return np.random.default_rng(xxhash.xxh64_intdigest(key.encode()))


def select_feeders(event: DerateFeeders | SourceVoltage, layout: Layout, seed: int) -> Int32Array:
    """Return the global indices of the affected feeders, in increasing order."""
    return _select_indices(event, seed, len(layout.cell_start) - 1, event.feeders)


def select_cells(event: CutCells | FieldLink, layout: Layout, seed: int) -> Int32Array:
    """Return the global indices of the affected cells, in increasing order."""
    cell_count = len(layout.home_start) - 1
    return _select_indices(event, seed, cell_count, event.cells or cell_count)


def select_cell_range(event: MeterFault, layout: Layout, seed: int) -> Int32Array:
    """Return the global indices of the affected cells, which are consecutive."""
    total = len(layout.home_start) - 1
    count = event.cells or total
    first = int(create_generator(event, seed).integers(total - count + 1))
    return np.arange(first, first + count, dtype=np.int32)


def select_devices(event: RebootDevices, layout: Layout, seed: int) -> Int32Array:
    """Return the global indices of the affected devices, in increasing order."""
    return _select_indices(event, seed, int(layout.device_counts.sum()), event.devices)


def select_area(event: CloudEdge | EvSurge, layout: Layout, seed: int) -> Int64Array:
    """Return the cells behind a straight front, in the order in which the front reaches them.

    The event's device count is rounded up to whole cells.
    """
    kind, count = (
        (SOLAR, event.solar_systems)
        if isinstance(event, CloudEdge)
        else (EV_CHARGER, event.ev_chargers)
    )
    bearing = create_generator(event, seed).uniform(0, math.tau)
    distance_km = layout.position_km @ np.array([math.sin(bearing), math.cos(bearing)])
    cells = np.argsort(distance_km, kind="stable")
    return cells[: np.searchsorted(layout.device_counts[cells, kind].cumsum(), count) + 1]


def _select_indices(event: FieldEvent, seed: int, total: int, count: int) -> Int32Array:
    indices = create_generator(event, seed).choice(total, count, replace=False)
    return np.sort(indices).astype(np.int32)


def compute_rating_factors(
    events: Iterable[object], layout: Layout, seed: int, time_s: float
) -> Float32Array:
    """Return each feeder's rating factor at `time_s`. Of overlapping derates, the lowest holds."""
    factors = np.ones(len(layout.cell_start) - 1, np.float32)
    for event in events:
        if isinstance(event, DerateFeeders) and event.is_active(time_s):
            np.minimum.at(factors, select_feeders(event, layout, seed), event.factor)
    return factors
