"""Solves every step of a `trace.csv`, and compares the result with the limits and the trace."""

import csv
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby
from math import inf
from pathlib import Path
from typing import NamedTuple

import numpy as np

from checks.replay.circuit import Circuit

VOLTAGE_TOLERANCE_PU = 1e-4


class Conditions(NamedTuple):
    nominal_voltage_v: float = 230.0
    voltage_min_pu: float = 0.94
    voltage_max_pu: float = 1.10
    source_pu: float | None = None  # None keeps the file's value


@dataclass
class Result:
    step_count: int = 0
    voltage_min_pu: float = inf
    voltage_max_pu: float = -inf
    peak_loading: float = 0.0
    voltage_error_pu: float = 0.0  # the largest difference from the trace's `voltage_pu`
    violations: list[str] = field(default_factory=list)


def replay_trace(network: Path, trace: Path, conditions: Conditions) -> Result:
    names = list(dict.fromkeys(row["connection_point"] for row in _read_rows(trace)))
    if not names:
        raise ValueError(f"{trace} has no rows")
    index_by_name = {name: index for index, name in enumerate(names)}
    circuit, result = Circuit(network, names, conditions.source_pu), Result()
    for time_s, rows in groupby(_read_rows(trace), lambda row: row["time_s"]):
        traced_pu = np.full(len(names), np.nan)
        for row in rows:
            export_kva = complex(float(row["net_export_kw"]), float(row["net_export_kvar"]))
            circuit.set_net_export(row["connection_point"], export_kva)
            traced_pu[index_by_name[row["connection_point"]]] = float(row["voltage_pu"])
        result.step_count += 1
        findings = _replay_step(circuit, conditions, traced_pu, result)
        result.violations += [f"at {time_s} s, {finding}" for finding in findings]
    return result


def _replay_step(
    circuit: Circuit, conditions: Conditions, traced_pu: np.ndarray, result: Result
) -> Iterator[str]:
    """Update the extremes of `result`, and yield the worst violation of each kind."""
    circuit.settle_taps()
    solution = circuit.solve_power_flow()
    if solution is None:
        yield "the power flow did not converge"
        return
    voltage_pu = solution.voltage_v / conditions.nominal_voltage_v
    error_pu = np.nanmax(abs(solution.home_voltage_v / conditions.nominal_voltage_v - traced_pu))
    result.voltage_min_pu = min(result.voltage_min_pu, voltage_pu.min())
    result.voltage_max_pu = max(result.voltage_max_pu, voltage_pu.max())
    result.peak_loading = max(result.peak_loading, solution.loading.max())
    result.voltage_error_pu = max(result.voltage_error_pu, error_pu)
    for excess_pu in (
        conditions.voltage_min_pu - voltage_pu,
        voltage_pu - conditions.voltage_max_pu,
    ):
        if excess_pu[node := excess_pu.argmax()] > VOLTAGE_TOLERANCE_PU:
            yield f"node {circuit.node_names[node]} is at {voltage_pu[node]:.4f} pu"
    if solution.loading[branch := solution.loading.argmax()] > 1:
        yield f"{circuit.branch_names[branch]} is at {solution.loading[branch]:.1%} of its rating"


def _read_rows(trace: Path) -> Iterator[dict[str, str]]:
    with trace.open(newline="", encoding="utf-8-sig") as file:
        yield from csv.DictReader(file)
