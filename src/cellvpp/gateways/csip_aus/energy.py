"""Advances a home's energy counter, from its site meter's registers or else its average powers.

Within one `counter_epoch`, the difference of two values of `counter_ws` is the net energy that the
home exported between their readings. Whatever leaves a gap starts a new epoch.
"""

import math
import secrets
from typing import Final

import numpy as np

from cellvpp.gateways.csip_aus.evidence import compute_meter_error_w
from cellvpp.gateways.csip_aus.homes import find_block_readings
from cellvpp.gateways.csip_aus.measurements import MAX_SKEW_S, SiteEnergy
from cellvpp.numerics.arrays import EXPORT

_REGISTER_STEP_WS: Final = 3600
_MAX_IMPORT_W: Final = 100_000  # a faster register has been reset or replaced


def advance_counter(row: np.void, energy: SiteEnergy | None, unix_offset_s: float) -> None:
    """Add the energy up to the reading in `row`."""
    if energy is None or (end_s := energy.time - unix_offset_s) <= row["counter_s"]:
        return
    elapsed_s, installed_w = end_s - float(row["counter_s"]), row["installed_w"].tolist()
    energy_ws = energy.register_ws - float(row["register_ws"])
    if math.isnan(energy.register_ws):
        if math.isnan(row["site_export_w"]) or not energy.duration_s:
            return
        is_contiguous = abs(elapsed_s - energy.duration_s) <= min(MAX_SKEW_S, energy.duration_s / 4)
        energy_ws = row["site_export_w"] * elapsed_s if is_contiguous else math.nan
    else:
        max_power_w = installed_w[EXPORT] + compute_meter_error_w(installed_w)
        if (
            not -_MAX_IMPORT_W * elapsed_s
            <= energy_ws
            <= max_power_w * elapsed_s + _REGISTER_STEP_WS
        ):
            energy_ws = math.nan
    # The change from the baseline is unknown in a block, so its counter starts again afterwards.
    is_in_block = bool(find_block_readings(row, row["counter_s"], end_s))
    if math.isnan(energy_ws) or (row["is_counter_in_block"] and not is_in_block):
        row["counter_epoch"] = secrets.randbits(31)
    row["counter_ws"] += 0 if math.isnan(energy_ws) else energy_ws
    row["counter_s"], row["register_ws"] = end_s, energy.register_ws
    row["is_counter_in_block"] = is_in_block
