"""Polled readings against an AC power flow, in steady sunlight and under a cloud."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.cell.leasing.readings import ReadingSampler
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import StateEstimator
from cellvpp.leases.terms import LeaseClass, LeaseRequest, Token
from cellvpp.model.register import get_register
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from cellvpp.protocol.timing import Timing
from tests.envelopes.safety.test_estimation import HOME_COUNT, Shard
from tests.envelopes.safety.test_voltage_band import solve_lv_voltages_pu

SOLAR_W, POLL_S = 5000, 300
TIMING = Timing(polled=LeaseClass(lease_s=900, renewal_s=POLL_S, settle_s=40))


class PolledStreets(Shard):
    """Every third home has solar power and is polled. The others are silent."""

    def __init__(self):
        self.has_solar = np.arange(HOME_COUNT) % 3 == 0
        super().__init__(polled_homes=range(HOME_COUNT), solar_w=SOLAR_W * self.has_solar)
        self.sampler = ReadingSampler(self.tiers, get_register(self.grid), self.telemetry, TIMING)
        self.estimator, self.now_s = StateEstimator(self.tiers), 0.0
        self.read_s, self.reported_w = np.zeros(HOME_COUNT), np.zeros(HOME_COUNT, np.float32)
        self.load_w = np.full(HOME_COUNT, 500)
        self.telemetry.status[:] = OFFLINE

    def poll_homes(self, sunlight):
        """Poll each home once. Return by how much each sample's upper room is below the true."""
        telemetry, limits_w = self.telemetry, np.int32([[SOLAR_W], [0]]).repeat(HOME_COUNT, axis=1)
        power_w, lost_pu = SOLAR_W * sunlight * self.has_solar, []
        voltage_pu = self.gather_homes(solve_lv_voltages_pu(self.grid, self.load_w, power_w))
        true_pu = 1.1 - solve_lv_voltages_pu(self.grid, self.load_w)
        for device, home in enumerate(telemetry.table.home):
            self.now_s += POLL_S / self.has_solar.sum()
            self.read_s[home], self.reported_w[home] = self.now_s, power_w[home]
            telemetry.status[home], telemetry.has_load_reading[home] = LEASED, True
            telemetry.load_w[home] = self.load_w[home]
            telemetry.net_export_w[home] = power_w[home] - self.load_w[home]
            telemetry.voltage_mpu[home] = round(1000 * voltage_pu[home])
            telemetry.powers.maximum_w[device] = power_w[home]
            telemetry.reading_age_ms[:] = 1000 * (self.now_s - self.read_s)
            request = LeaseRequest(Token(0, self.now_s), self.now_s)
            telemetry.gateways[0] = SimpleNamespace(
                home_indices=np.arange(len(telemetry.status)), request=request
            )
            readings = self.sampler.sample_readings(self.reported_w, limits_w, limits_w)
            state = run_steps(self.estimator.estimate_state(readings, now_s=self.now_s))
            room_pu = state.cells.voltage_room_pu - state.unconfirmed_pu - state.doubt_pu
            lost_pu.append(true_pu - room_pu[..., EXPORT])
        return np.array(lost_pu)


def test_polled_readings_in_steady_sunlight_show_the_load_of_silent_homes():
    streets = PolledStreets()

    first_pu, _, third_pu = (streets.poll_homes(1.0)[-1] for _ in range(3))

    assert third_pu.min() >= 0
    assert third_pu.max() < 0.7 * first_pu.max()


@pytest.mark.parametrize("sunlight", [0.0, 0.3, 0.7])
def test_reading_under_a_cloud_that_neighbours_have_not_reported_adds_no_room(sunlight):
    streets = PolledStreets()
    streets.load_w[~streets.has_solar & (streets.grid.lv.connection_phases == 2)] = 1000
    for _ in range(3):
        streets.poll_homes(1.0)

    lost_pu = streets.poll_homes(sunlight)

    # Phase C has one reading in each cell, with a second-order error that no cloud causes.
    assert lost_pu[..., :2].min() >= 0
