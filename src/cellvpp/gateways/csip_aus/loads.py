"""Estimates a home's load while its meters do not show it. No lease rests on an estimate.

    site reading   device reading    load                        the missing power
    present        same period       device - site, measured
    present        another period    `last_load_w`, from both
    missing        present           `last_load_w`, or else 0    site = device - load
    present        missing           device - site               device = site + `last_load_w`
    missing        missing           `last_load_w`, or else 0    both unknown

With a device reading, an estimate is also clipped so that the reading is inside the home's limits.
"""

import math

import numpy as np
from numpy.typing import NDArray

from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float64Array


def record_load(row: np.void, terms: LeaseClass) -> None:
    """Update `last_load_w` from the reading in `row`.

    Powers of different periods count if they are of one poll, and no limit changed between them.
    """
    load_w = row["device_export_w"] - row["site_export_w"]
    if math.isnan(load_w):
        if row["is_reading_complete"] and math.isnan(row["device_export_w"]):
            row["last_load_w"] = math.nan  # it has no device meter any more
        return
    start_s = row["reading_s"] - row["reading_duration_s"]
    is_comparable = row["newest_reading_s"] - row["reading_s"] < terms.renewal_s
    is_comparable &= not start_s < row["limit_changed_s"] <= row["newest_reading_s"]
    if row["is_reading_complete"] or is_comparable or math.isnan(row["last_load_w"]):
        row["last_load_w"] = max(load_w, 0)


def estimate_device_w(rows: NDArray[np.void]) -> Float64Array:
    """Return each home's device power. If no load was ever read, its import is all load."""
    site_w, load_w, device_w = rows["site_export_w"], rows["last_load_w"], rows["device_export_w"]
    installed_w = rows["installed_w"].T
    inferred_w = (site_w + load_w).clip(-installed_w[IMPORT], installed_w[EXPORT])
    inferred_w = np.where(np.isnan(load_w), site_w.clip(0), inferred_w)
    return np.where(np.isnan(device_w), inferred_w, device_w)


def estimate_site_w(rows: NDArray[np.void], load_w: Float64Array) -> Float64Array:
    """Return each home's net export, which is NaN only if it has neither reading."""
    site_w = rows["site_export_w"]
    return np.where(np.isnan(site_w), rows["device_export_w"] - load_w, site_w)


def estimate_load_w(
    rows: NDArray[np.void], limits_w: Float64Array, is_charging: BoolArray
) -> Float64Array:
    """Return each home's load, given the highest limits since its reading began, (homes, 2)."""
    site_w, device_w = rows["site_export_w"], rows["device_export_w"]
    load_w = np.nan_to_num(rows["last_load_w"])
    load_w = np.fmin(load_w, np.where(is_charging, device_w + limits_w[:, IMPORT], np.inf))
    load_w = np.fmax(load_w, device_w - limits_w[:, EXPORT])
    is_difference = ~np.isnan(site_w) & (rows["is_reading_complete"] | np.isnan(device_w))
    load_w = np.where(is_difference, estimate_device_w(rows) - site_w, load_w)
    return np.asarray(load_w.clip(0))
