"""What a cell asks for and what it is granted."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import EXPORT, GRANT_ROW_COUNT, IMPORT, Float32Array, Int32Array

# A ledger holds grants as rows of shape (cells,), in which a larger value is better for the cell.
# Rows EXPORT and IMPORT are the totals of its homes' limits. Row BAND + EXPORT is minus the highest
# terminal voltage and row BAND + IMPORT the lowest. A default grant has only those four rows, at
# the planning bounds. A leased grant continues with its budgets and minus its allowances, each by
# phase and then by direction. Its band only records N plus those allowances.
BAND: Final = 2
BAND_UNIT_PU: Final = 1e-6
_BUDGETS: Final = GRANT_ROW_COUNT
_ALLOWANCES: Final = _BUDGETS + 6
LEASED_ROW_COUNT: Final = _ALLOWANCES + 6

_ANY_ALLOWANCE: Final = -(10**6)  # 1 pu


class Grant(NamedTuple):
    """What a cell may use, and what its feeder promises in return."""

    total_w: Int32Array  # (2, cells) the sum of the homes' positive limits
    budget_w: Float32Array  # (2, ports) the sum of their device power
    allowance_pu: Float32Array  # (cells, P, 2) the most that all devices move its MV bus from N

    @classmethod
    def create_unlimited(cls, cell_count: int, phase_count: int) -> "Grant":
        budget_w = np.full((2, cell_count * phase_count), 2**30, np.float32)
        allowance_pu = np.zeros((cell_count, phase_count, 2), np.float32)
        return cls(np.full((2, cell_count), 2**30, np.int32), budget_w, allowance_pu)

    @classmethod
    def from_rows(cls, rows: Int32Array, phase_count: int) -> "Grant":
        budget_w, allowance = (
            rows[first : first + 2 * phase_count].T.astype(np.float32, order="C")
            for first in (_BUDGETS, _ALLOWANCES)
        )
        allowance_pu = np.float32(-BAND_UNIT_PU) * allowance.reshape(-1, phase_count, 2)
        return cls(rows[:BAND], budget_w.reshape(-1, 2).T.copy(), allowance_pu)

    def to_rows(self, bands: Int32Array) -> Int32Array:
        """Return the ledger's rows. Rounding widens a budget, and also an allowance."""
        rows, cell_count = add_leased_rows(np.vstack([self.total_w, bands])), bands.shape[1]
        budget_w = np.ceil(self.budget_w.T.reshape(cell_count, -1).T)
        rows[_BUDGETS:][: len(budget_w)] = budget_w
        allowance_pu = self.allowance_pu.clip(-1, 1).reshape(cell_count, -1).T
        rows[_ALLOWANCES:][: len(budget_w)] = -np.ceil(allowance_pu / BAND_UNIT_PU)
        return rows


class CellDemand(NamedTuple):
    """What cells tell their feeders. Arrays have shape (2, ports) unless stated."""

    default_total_w: Int32Array  # (2, cells) with the charges of the homes out of reach
    floor_w: Float32Array  # the reach of those charges, and of the other homes' defaults
    growth_w: Float32Array  # that the plan adds to `floor_w`
    spare_w: Float32Array  # for requests yet to come, if that is free
    tolerance_pu: Float32Array  # (cells, P, 2) the largest allowance that suits the plan
    base_w: Float32Array  # (ports,) the export with no sure absorption
    cap_w: Float32Array | None = None  # as in `FeederBounds`

    def get_floor(self) -> Grant:
        return Grant(self.default_total_w, np.ceil(self.floor_w), self.tolerance_pu)


def add_leased_rows(grants: Int32Array) -> Int32Array:
    """Extend grants of four rows by no budgets and no promises."""
    rows = np.zeros((LEASED_ROW_COUNT, grants.shape[1]), np.int32)
    rows[:_BUDGETS], rows[_ALLOWANCES:] = grants, _ANY_ALLOWANCE
    return rows


class Demand(NamedTuple):
    """The envelopes that homes could use, each of shape (2, homes)."""

    need_w: Int32Array  # without a dispatch
    request_w: Int32Array  # with any dispatch; at least `need_w`


def get_voltage_band_pu(grants: Int32Array, cell: int) -> tuple[float, float]:
    """Return the lowest and the highest terminal voltage that a cell's grant admits."""
    return (
        int(grants[BAND + IMPORT, cell]) * BAND_UNIT_PU,
        -int(grants[BAND + EXPORT, cell]) * BAND_UNIT_PU,
    )
