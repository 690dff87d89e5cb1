"""The corners of the box of held envelopes, as injections for the power flow.

A home is at one of two ends: net export at its export limit, or its import limit on top of the
load bound. In a balanced grid the worst cases are all-export and all-import. With three phases a
home's import can raise another phase, so every combination of ends per phase is a corner.
"""

from collections.abc import Iterator

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Int16Array
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Grid


def iterate_corners(grid: Grid, limits: NetworkLimits, held_w: Int16Array) -> Iterator[Injections]:
    """Yield each corner of `held_w`, of shape (2, homes), starting with all-export."""
    high = (limits.source_band_pu[MAXIMUM], (0.0, 1.0))
    low = (limits.source_band_pu[MINIMUM], (1.0, 0.0))
    export_w = held_w[EXPORT].astype(np.float32)
    yield Injections(export_w, np.zeros_like(export_w), *high)

    home_counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
    load_w = np.repeat(-limits.load_bound_w, home_counts)
    import_w, import_var = load_w - held_w[IMPORT], load_w * limits.reactive_ratio
    yield Injections(import_w, import_var, *low)

    if grid.lv.resistance_pu.shape[1] == 1:
        return
    # One bit per class of home: on the first, second or third phase alone, or on several.
    phases = grid.lv.connection_phases
    class_bits = np.where(np.isin(phases, (1, 2, 4)), phases, 8)
    present_bits = int(np.bitwise_or.reduce(class_bits))
    for exporting_bits in sorted({bits & present_bits for bits in range(16)}):
        is_exporting = class_bits & exporting_bits != 0
        active_w = np.where(is_exporting, export_w, import_w)
        for side in (high, low):
            yield Injections(active_w, import_var * ~is_exporting, *side)
