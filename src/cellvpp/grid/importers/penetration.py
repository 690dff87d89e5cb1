"""Devices for an imported grid from stated penetrations."""

from typing import Final

import numpy as np

from cellvpp.grid.generator import draw_devices
from cellvpp.grid.importers.network import Network
from cellvpp.grid.layout import apportion_total
from cellvpp.grid.model import Grid, Homes
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, KIND_COUNT, MAX_HOME_POWER_W, SOLAR

_KEY_AND_DEFAULT: Final = {
    SOLAR: ("solar_penetration", 0.8),
    BATTERY: ("battery_penetration", 1 / 6),
    EV_CHARGER: ("ev_penetration", 0.1),
}


def resolve_penetrations(spec: GridSpec, network: Network) -> dict[int, float]:
    """Return the penetration of each kind to draw, and record it among the assumptions.

    The defaults apply only if neither the file nor the spec has any device or a register.
    """
    stated = {kind: getattr(spec, key) for kind, (key, _) in _KEY_AND_DEFAULT.items()}
    penetrations = {kind: value for kind, value in stated.items() if value is not None}
    if not (penetrations or network.devices or spec.register):
        penetrations = {kind: default for kind, (_, default) in _KEY_AND_DEFAULT.items()}
    for kind, penetration in penetrations.items():
        network.assumptions.add(f"grid.{_KEY_AND_DEFAULT[kind][0]} = {penetration:.3g}")
    return penetrations


def add_drawn_devices(grid: Grid, penetrations: dict[int, float], seed: int) -> Grid:
    """Give random homes a device, reduced where need be to fit the home's control range."""
    home_counts = np.diff(grid.lv.connection_start)
    device_counts = np.zeros((grid.cell_count, KIND_COUNT), np.int32)
    for kind, penetration in penetrations.items():
        total = round(penetration * grid.home_count)
        device_counts[:, kind] = apportion_total(total, home_counts.astype(np.float64), home_counts)
    drawn, homes = draw_devices(seed, 0, grid.lv.connection_start, device_counts), grid.homes
    free_range_w = MAX_HOME_POWER_W - homes.solar_w - 2 * homes.battery_w - homes.ev_charger_w
    solar_w = np.minimum(drawn.solar_w, free_range_w)
    ev_charger_w = np.minimum(drawn.ev_charger_w, free_range_w - solar_w)
    battery_w = np.minimum(drawn.battery_w, (free_range_w - solar_w - ev_charger_w) // 2)
    added = Homes(solar_w, battery_w, drawn.battery_wh * (battery_w > 0), ev_charger_w)
    return grid._replace(homes=Homes(*map(np.add, homes, added)))
