"""Integrates the true power of a virtual cluster's homes, apart from their counters."""

import numpy as np

from cellvpp.audit.tracking import TrackingMeter
from cellvpp.audit.true_state import compute_true_baseline_w, sum_devices
from cellvpp.numerics.compiler import kernel


@kernel
def sum_true_powers_w(powers, state):
    """Return the net export of all homes, and its change from the baseline."""
    net_export_w = change_w = 0
    for home in range(len(powers.load_w)):
        total_w = sum_devices(powers.actual_w, home)
        net_export_w += total_w - powers.load_w[home]
        change_w += total_w - compute_true_baseline_w(powers, state, home)
    return net_export_w, change_w


def create_meter(homes, has_rebound=True):
    """Without the batteries' rebound, the change is exactly 0 once all setpoints have ended."""
    powers = homes.equipment.powers
    powers = powers._replace(undispatched_shift_w=powers.undispatched_shift_w * has_rebound)
    return TrackingMeter(powers, homes.leases.state, homes.polled.is_polled)


class TrueEnergy:
    def __init__(self, cluster, interval_s):
        self._cluster, self._interval_s, self._samples = cluster, interval_s, []
        self._take_sample()

    def integrate_powers_ws(self, starts_s, ends_s):
        """Return the net export and the change between Unix times."""
        times_s, *powers_w = np.array(self._samples).T
        energy_ws = np.cumsum(powers_w, axis=1) * self._interval_s
        times_s += self._interval_s / 2
        return [
            np.interp(ends_s, times_s, row) - np.interp(starts_s, times_s, row) for row in energy_ws
        ]

    def _take_sample(self):
        cluster, powers_w = self._cluster, np.zeros(2)
        for simulation in cluster.fleet.machine.simulations.values():
            homes = simulation.homes
            homes.actuate_devices()  # the simulator applies commands lazily
            powers_w += sum_true_powers_w(homes.equipment.powers, homes.leases.state)
        self._samples.append((cluster.read_wall_clock().timestamp(), *powers_w))
        cluster.loop.call_later(self._interval_s, self._take_sample)
