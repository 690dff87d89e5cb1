"""Reads a run's output directory."""

import csv
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from cellvpp.audit.scoring import IntervalScore
from cellvpp.errors import InputError
from cellvpp.simulator.summary import Summary

ContentT = TypeVar("ContentT")


class CellRow(msgspec.Struct, frozen=True):
    """The columns of `cells.csv` that a report shows."""

    cell: int
    feeder: int
    home_count: int
    solar_available_kwh: float
    curtailed_kwh: float
    most_curtailed_home: int
    most_curtailed_kwh: float
    binding_element: str
    voltage_min_pu: float
    voltage_max_pu: float
    # The output of 0.2.0 lacks the following.
    cell_name: str = ""
    feeder_name: str = ""
    dispatch_curtailed_kwh: float = 0.0

    @property
    def main_cause(self) -> str:
        is_dispatch = 2 * self.dispatch_curtailed_kwh > self.curtailed_kwh
        return "dispatch" if is_dispatch else f"envelopes; tightest: {self.binding_element}"


class Run(NamedTuple):
    summary: Summary
    intervals: list[IntervalScore]
    cells: list[CellRow]

    @property
    def title(self) -> str:
        flaw = self.summary.flaw
        return f"{self.summary.name} with flaw {flaw}" if flaw else self.summary.name


def read_run(output_directory: Path) -> Run:
    return Run(
        summary=_read_file(output_directory / "summary.json", _parse_summary),
        intervals=_read_file(output_directory / "dispatches.jsonl", _parse_intervals),
        cells=_read_file(output_directory / "cells.csv", _parse_cells),
    )


def _read_file(path: Path, parse: Callable[[Path], ContentT]) -> ContentT:
    try:
        return parse(path)
    except OSError as error:
        raise InputError(
            f"cannot read {path}: {error.strerror}; expected the output of `cellvpp simulate`"
        ) from error
    except (msgspec.DecodeError, UnicodeDecodeError, csv.Error) as error:
        raise InputError(f"{path} is invalid: {error}") from error


def _parse_summary(path: Path) -> Summary:
    return msgspec.json.decode(path.read_bytes(), type=Summary)


def _parse_intervals(path: Path) -> list[IntervalScore]:
    return msgspec.json.Decoder(IntervalScore).decode_lines(path.read_bytes())


def _parse_cells(path: Path) -> list[CellRow]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return msgspec.convert(list(csv.DictReader(file)), list[CellRow], strict=False)
