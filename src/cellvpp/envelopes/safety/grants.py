"""What a cell asks for and what it is granted."""

from typing import Final, NamedTuple

from cellvpp.arrays import EXPORT, IMPORT, Int32Array

# Grants have shape (GRANT_ROW_COUNT, cells). Rows EXPORT and IMPORT are budgets in watts. Row
# BAND + EXPORT is minus the highest terminal voltage and row BAND + IMPORT is the lowest, so that
# in every row a larger value is better for the cell.
BAND: Final = 2
BAND_UNIT_PU: Final = 1e-6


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
