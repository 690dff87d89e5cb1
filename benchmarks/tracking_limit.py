"""Computes the tracking error that the realistic field's delays and lags make unavoidable.

The plant is linear, known exactly, and at rest on the previous target when each target arrives.
"""

import argparse
from pathlib import Path

import numpy as np

from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import BATTERY, Float64Array
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_settings import FIELD_MODELS, FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable
from cellvpp.simulator.virtual.cluster import VirtualCluster

MODEL = FIELD_MODELS["realistic"]
TIMES_S = np.arange(0.5, 30, 0.5)
SLOT_COUNT = 8  # of one interval
TOWN_SCALE = 100


def compute_responses() -> Float64Array:
    """Return each kind's mean step response at `TIMES_S`, in shape (kinds, times)."""
    delay_s = np.linspace(*MODEL.link_delay_s, 50)[:, None, None]
    responses = []
    for span_s in MODEL.response_s:
        half_s = np.linspace(*span_s, 50)[:, None] / 2
        responses.append(-np.expm1(-(TIMES_S - delay_s - half_s).clip(0) / half_s).mean((0, 1)))
    return np.array(responses)


def read_offers_mw(state_of_charge: float) -> Float64Array:
    """Return what the responsive devices offer at noon, up and down, in shape (2, kinds)."""
    field = FieldSettings("realistic", battery_state_of_charge=state_of_charge)
    cluster = VirtualCluster(Scenario(grid=GridSpec(preset="town"), field=field))
    cluster.wait_until_ready()
    cluster.run_for(40)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    if not isinstance(capacity, Capacity):
        raise RuntimeError(f"the capacity request was refused: {capacity}")
    offers_mw = np.array([(band.up_mw, band.down_mw) for band in capacity.bands]).T
    return TOWN_SCALE * (1 - MODEL.unresponsive_fraction) * offers_mw


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("signal", help="a table of at_s and export_change_mw for 3,000,000 homes")
    desk = DeskTable(targets_file=parser.parse_args().signal).read_targets_file(Path())
    targets_mw = np.array([0, *(target.power_mw for target in desk.targets)])
    steps_mw, responses = np.diff(targets_mw)[:, None], compute_responses()
    rows = {"unlimited batteries, no overdrive": abs(steps_mw) * (1 - responses[BATTERY])}
    for state_of_charge in (0.6, 1.0):
        up_mw, down_mw = read_offers_mw(state_of_charge)
        used_mw = np.diff(targets_mw[:-1, None].clip(-down_mw.cumsum(), up_mw.cumsum()), prepend=0)
        headroom_mw = np.where(steps_mw > 0, up_mw - used_mw, down_mw + used_mw)
        label = f"batteries at {state_of_charge:.0%}, full overdrive"
        rows[label] = (abs(steps_mw) - headroom_mw @ responses).clip(0)
        settling_s = TIMES_S[np.argmax(down_mw @ responses >= 750)]
        print(f"{label}: an 800 MW step is within 50 MW after {settling_s:g} s")
    for label, errors_mw in rows.items():
        mean_mw, end_mw = errors_mw[:, :SLOT_COUNT].mean(), errors_mw[:, SLOT_COUNT - 1].mean()
        print(f"{label}: {mean_mw:.1f} MW over time, {end_mw:.1f} MW at the interval's end")


if __name__ == "__main__":
    main()
