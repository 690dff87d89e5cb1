"""Refuses contractual caps that seem to be in watts."""

from collections.abc import Iterable

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.model import NO_CAP, Grid
from cellvpp.grid.tables import compute_max_cap_kw
from cellvpp.model.tables.schema import CAP_NAMES
from cellvpp.numerics.arrays import Float64Array


def check_caps(grid: Grid, earlier_grids: Iterable[Grid] = ()) -> None:
    """Raise `InputError` for a cap that seems to be in watts, unless an earlier grid has it."""
    if not (caps := _list_large_caps(grid, _compute_max_caps_w(grid))):
        return
    min_cap_w = min(cap_w for _, _, cap_w in caps)
    for earlier in earlier_grids:
        caps -= _list_large_caps(earlier, min_cap_w - 1)
    if caps:
        name, direction, cap_w = min(caps)
        others = f" (and {len(caps) - 1:,} more caps)" if len(caps) > 1 else ""
        raise InputError(
            f"homes.csv: {name} has {CAP_NAMES[direction]} = {cap_w / 1000:g}, which seems to be "
            f"in W; give kW, or a blank for no cap{others}"
        )


def _compute_max_caps_w(grid: Grid) -> Float64Array:
    homes = grid.homes
    return 1000 * compute_max_cap_kw((homes.solar_w + homes.battery_w + homes.ev_charger_w) / 1000)


def _list_large_caps(grid: Grid, threshold_w: Float64Array | int) -> set[tuple[str, int, int]]:
    """Return the home's name, the direction and the watts of each cap above `threshold_w`."""
    if grid.contracts is None:
        return set()
    cap_w = grid.contracts.cap_w
    return {
        (grid.get_home_name(home), direction, int(cap_w[direction, home]))
        for direction, home in np.argwhere((cap_w > threshold_w) & (cap_w != NO_CAP)).tolist()
    }
