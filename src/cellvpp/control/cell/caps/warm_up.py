"""Loads or compiles the kernels that only a shard with polled homes calls."""

import numpy as np

from cellvpp.control.cell.caps.dispatch import CapDispatch
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.devices import build_device_table
from cellvpp.market.flexibility import HomeLimits, create_flexibility
from cellvpp.market.offers import create_offers
from cellvpp.model.register import get_register
from cellvpp.protocol.timing import Timing


def compile_cap_kernels() -> None:
    register = get_register(MinimalGrid(phase_count=1).build(range(1)))
    home_count = len(register.solar_w)
    ratings_w = register.battery_w, register.ev_charger_w, register.solar_w
    table = build_device_table(np.array([0, home_count], np.int32), *ratings_w)
    telemetry, limits_w = TelemetryStore(table, {}), np.zeros((2, home_count), np.int32)
    is_offering = np.zeros(home_count, np.bool_)
    limits = HomeLimits(is_offering, telemetry.load_w, limits_w, limits_w)
    CapDispatch(telemetry, register, Timing(), LeaseClass()).update_offers(
        limits,
        limits_w,
        create_flexibility(table),
        np.ones(1),
        np.zeros(1, int),
        create_offers(1),
        0.0,
    )
