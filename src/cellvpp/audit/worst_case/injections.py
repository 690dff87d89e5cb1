"""The power of every home in `LANE_COUNT` corners at once. `corners.py` describes the corners."""

from collections.abc import Sequence
from enum import Enum, auto
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array, UInt8Array
from cellvpp.audit.power_flow import MINIMUM
from cellvpp.audit.recent_state import EXPORTABLE, FIRM, LOAD, VAR_PER_KW
from cellvpp.audit.sweeps import ComplexArray
from cellvpp.audit.worst_case.lanes import (
    Lanes,
    broadcast_scalar,
    create_rows,
    load_row,
    make_complex,
    store_row,
)
from cellvpp.compiler import inner_kernel, kernel

ALL_CLASSES: Final = 15

# Rows of the coefficients of a batch of corners.
_IS_EXPORTING: Final = 0  # and the next 3 rows, by class of home
_IS_LOWERED: Final = 4  # and the next 7 rows, by `CornerInputs.lowered_phases`
_EXPORT_SHARE: Final = 12  # of the held limit, as is the next
_IMPORT_SHARE: Final = 13
IS_MINIMUM: Final = 14  # the source is at its lowest voltage
# These apply only to cells with credit.
_OMITS_DRIFT: Final = 15
_OMITS_STEP: Final = 16
_IS_SUPPLIED: Final = 17
_KEPT_FRACTION: Final = 18  # of the recent export
_KEEPS_LOAD: Final = 19
# These describe the check.
MAY_RESPOND: Final = 20
IS_UNCHECKED: Final = 21  # and the next 2 rows, by phase


class Case(Enum):
    """What the homes that do not export at their limits do."""

    UNSUPPLIED = auto()  # draw their recent load
    IDLE = auto()  # draw the changed load, while no home exports
    SUPPLIED = auto()  # draw the changed load, less self-supply and, at the MINIMUM, kept export
    LAPSED = auto()  # draw their recent load less their self-supply; no source step, no response
    EXPORTING = auto()  # as SUPPLIED, but keep their recent export; no drift, no response


PLAIN_CASES: Final = (Case.UNSUPPLIED, Case.IDLE)
SUDDEN_CASES: Final = (Case.LAPSED, Case.EXPORTING)


class Pattern(NamedTuple):
    exporting_bits: int  # one per class of home: on the first, second or third phase, or on several
    source_edge: int
    case: Case = Case.UNSUPPLIED


class CornerInputs(NamedTuple):
    """What all corners have in common. An array of the recent state is empty if there is none."""

    home_start: Int32Array  # (cells + 1,)
    order: Int32Array  # (homes,) of each cell, from its weakest home
    home_class: UInt8Array
    lowered_phases: UInt8Array  # a bit for each phase that the home's lagging load lowers
    planned_w: Float32Array  # by rank in `order`
    cell_bound_w: Float32Array  # (cells,) as are the next three
    planned_share_w: Float32Array  # of the feeder's bound
    feeder_share: Float32Array
    has_credit: BoolArray
    reactive_ratio: float
    drift_w: float
    step_w: float
    recent_w: Int32Array
    response_terms: Int32Array
    peak_w: Int32Array


def tabulate_patterns(
    patterns: Sequence[Pattern], export_stop_fraction: float, envelope_share: float = 1.0
) -> Float32Array:
    """Return the coefficients, of shape (rows, LANE_COUNT). Spare lanes repeat `patterns`."""
    coefficients = create_rows(IS_UNCHECKED + 3)
    for lane, column in enumerate(coefficients.T):
        bits, edge, case = patterns[lane % len(patterns)]
        is_steady = bool(bits) and case in (Case.UNSUPPLIED, Case.LAPSED)
        kept_fraction = 1 - export_stop_fraction if edge == MINIMUM else case == Case.EXPORTING
        keeps_load = case not in PLAIN_CASES and edge != MINIMUM
        column[_IS_EXPORTING:_IS_LOWERED] = is_exporting = bits >> np.arange(4) & 1
        column[_IS_LOWERED:_EXPORT_SHARE] = (np.arange(8) & bits > 0) * keeps_load
        column[_EXPORT_SHARE] = envelope_share * (case != Case.IDLE)
        column[_IMPORT_SHARE] = envelope_share
        column[IS_MINIMUM] = edge == MINIMUM
        column[_OMITS_DRIFT] = is_steady or case == Case.EXPORTING
        column[_OMITS_STEP] = is_steady
        column[_IS_SUPPLIED] = case not in PLAIN_CASES
        column[_KEPT_FRACTION] = kept_fraction * (case not in PLAIN_CASES)
        column[_KEEPS_LOAD] = keeps_load
        column[MAY_RESPOND] = bool(bits and column[_EXPORT_SHARE]) and case not in SUDDEN_CASES
        column[IS_UNCHECKED:] = (1 - is_exporting[:3]) * (case == Case.EXPORTING)
    return coefficients


@inner_kernel
def compute_cell_power(
    inputs: CornerInputs,
    held_w: Int32Array,
    coefficients: Float32Array,
    cell: int,
    power_va: Float32Array,
) -> Lanes:
    """Store the net export of the cell's homes from row 0 of `power_va`. Return its relief."""
    start, stop = inputs.home_start[cell], inputs.home_start[cell + 1]
    credit, peak_w = np.float32(inputs.has_credit[cell]), inputs.peak_w
    drift_w = inputs.drift_w * (1.0 - credit * load_row(coefficients, _OMITS_DRIFT))
    step_w = inputs.step_w * (1.0 - credit * load_row(coefficients, _OMITS_STEP))
    total_w, unused_step_w = broadcast_scalar(0.0), step_w
    for rank in range(stop - start):
        home = np.uint32(inputs.order[np.uint32(start + rank)])
        is_exporting = load_row(coefficients, _IS_EXPORTING + inputs.home_class[home])
        load_w = unstepped_w = inputs.planned_w[rank] * (1.0 - is_exporting)
        if inputs.recent_w.size:
            unstepped_w = min(inputs.recent_w[home] + drift_w, load_w)
            added_w = min(load_w - unstepped_w, unused_step_w)
            load_w, unused_step_w = unstepped_w + added_w, unused_step_w - added_w
            total_w += load_w
        export_w = held_w[EXPORT, home] * load_row(coefficients, _EXPORT_SHARE)
        drawn_w = load_w + held_w[IMPORT, home] * load_row(coefficients, _IMPORT_SHARE)
        if credit and peak_w.size:
            # No solar power is counted on to cover the step.
            drawn_w -= load_row(coefficients, _IS_SUPPLIED) * min(peak_w[FIRM, home], unstepped_w)
            drawn_w -= peak_w[EXPORTABLE, home] * load_row(coefficients, _KEPT_FRACTION)
            # In credit's cases of the upper limit, no load has ended.
            is_lowering = load_row(coefficients, _IS_LOWERED + inputs.lowered_phases[home])
            load_w = max(load_w, peak_w[LOAD, home] * is_lowering)
            kept_w = peak_w[LOAD, home] * (peak_w[EXPORTABLE, home] + peak_w[FIRM, home] == 0)
            export_w -= kept_w * load_row(coefficients, _KEEPS_LOAD)
        active_w = is_exporting * export_w - (1.0 - is_exporting) * drawn_w
        reactive_var = -inputs.reactive_ratio * load_w
        if inputs.response_terms.size:
            reactive_var -= 1e-3 * inputs.response_terms[VAR_PER_KW, home] * max(active_w, 0.0)
        store_row(power_va, home - start, make_complex(active_w, reactive_var))
    share_w = broadcast_scalar(inputs.planned_share_w[cell])
    if inputs.recent_w.size:
        share_w = min(share_w, total_w - (1 - inputs.feeder_share[cell]) * (step_w - unused_step_w))
    else:
        total_w = broadcast_scalar(inputs.cell_bound_w[cell])
    relief_w = (total_w - share_w) * load_row(coefficients, IS_MINIMUM)
    return make_complex(relief_w, inputs.reactive_ratio * relief_w)


@kernel
def compute_first_corner(
    inputs: CornerInputs, held_w: Int32Array, coefficients: Float32Array, rows: Float32Array
) -> tuple[Float32Array, ComplexArray]:
    """Return lane 0: the active and reactive export, (2, homes), and the relief, (cells,).

    `rows` is scratch space, with a complex row for each home of the largest cell.
    """
    home_start = inputs.home_start
    power = np.empty(held_w.shape, np.float32)
    relief_va = np.empty(len(home_start) - 1, np.complex64)
    for cell in range(len(relief_va)):
        cell_relief_va = compute_cell_power(inputs, held_w, coefficients, cell, rows)
        for row in range(home_start[cell + 1] - home_start[cell]):
            home = np.uint32(home_start[cell] + row)
            power[0, home], power[1, home] = rows[row, 0, 0], rows[row, 1, 0]
        store_row(rows, 0, cell_relief_va)
        relief_va[cell] = complex(rows[0, 0, 0], rows[0, 1, 0])
    return power, relief_va
