"""Anomalies in the realistic field, compared with what the simulator has falsified."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.cell.anomalies.comparison import (
    Observation,
    compare_devices_with_envelopes,
    compare_with_envelopes,
)
from cellvpp.control.cell.anomalies.monitor import RETENTION_S, EvidenceTable
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import NO_GENERATION_W, UNKNOWN
from cellvpp.protocol.anomalies import AnomalyList
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.protocol.requests import ListAnomalies
from cellvpp.simulator.field_events import HeatWave, SourceVoltage, VoltageReadingFault
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.cell.test_validation import alter_frames

LIMIT = OperatorLimitEvent(at_s=0, name="storm", feeders=(0, 1), export_limit_mw=0.1)


def run_cluster(*events, **field):
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=2),
        field=FieldSettings(model="realistic", **field),
        events=events,
    )
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster
    cluster.run_for(200)
    return cluster


def list_anomalies(cluster, limit=100, **options):
    return cluster.send_request(ListAnomalies(limit, **options), AnomalyList)


@pytest.mark.parametrize("field", [{}, {"polled_fraction": 0.7, "poll_interval_s": 60}])
def test_true_records_and_obedient_homes_give_no_anomaly(field):
    anomalies = list_anomalies(run_cluster(LIMIT, **field))
    assert anomalies.cells == anomalies.homes == []


def test_homes_that_obey_negative_limits_give_no_anomaly():
    assert list_anomalies(run_cluster(SourceVoltage(at_s=0, feeders=2, step_pu=0.07))).homes == []


def test_inverters_that_ignore_their_limits_are_named():
    cluster = run_cluster(LIMIT, noncompliant_fraction=0.05)
    inverters = cluster.fleet.machine.simulations[0].homes.inverters
    homes = list_anomalies(cluster).homes
    expected_ids = set(np.flatnonzero(inverters.excess_solar_w > 1000))
    assert set() < expected_ids <= {home.id for home in homes} <= set(inverters.noncompliant_homes)
    assert homes[0].name == f"home-{homes[0].id}" and "W under a limit of" in homes[0].evidence
    parts = [list_anomalies(cluster, 1, element=("feeders", feeder)) for feeder in (0, 1)]
    assert sum(part.home_count for part in parts) == len(homes)
    assert [len(part.homes) for part in parts] == [1, 1]
    assert list_anomalies(cluster, element=("feeders", 2)).reason == "not_found"
    last = homes[-1]
    assert [home.id for home in list_anomalies(cluster, element=("homes", last.id)).homes] == [
        last.id
    ]
    in_cell = list_anomalies(cluster, element=("cells", last.cell)).homes
    assert [home.id for home in in_cell] == [home.id for home in homes if home.cell == last.cell]
    ids = sorted(home.id for home in homes)
    page = list_anomalies(cluster, 2, first_id=ids[1])
    assert ([home.id for home in page.homes], page.home_count) == (ids[1:3], len(ids) - 1)


def test_new_head_says_that_its_list_is_incomplete():
    scenario = Scenario(grid=GridSpec(homes=60, cells=3, feeders=1))
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster
    cluster.run_for(100)
    early = list_anomalies(cluster)
    assert early.unassessed_shard_count == 1 and early.observed_s < 110
    cluster.run_for(160)
    late = list_anomalies(cluster)
    assert late.unassessed_shard_count == 0
    assert late.observed_s == pytest.approx(early.observed_s + 160, abs=2)


def test_wrong_impedance_is_estimated():
    cells = list_anomalies(run_cluster(impedance_error=0.5)).cells
    assert cells and all(1.3 < cell.impedance_ratio < 1.7 for cell in cells)


def test_false_voltage_reading_is_named():
    cluster = run_cluster(VoltageReadingFault(at_s=0, home=5, voltage_pu=1.13))
    (cell,) = list_anomalies(cluster).cells
    assert cell.name == "cell-0" and cell.evidence.startswith("home-5 reads 1.130 pu")


def test_import_counts_only_the_devices_of_homes_with_readings():
    net_export_w = np.int32([-9000, -9000, -9000, UNKNOWN])
    load_w = np.int32([2000, 8000, UNKNOWN, 0])
    observation = compare_with_envelopes(net_export_w, load_w, np.full((2, 4), 1000, np.int32))
    assert observation.is_anomalous.tolist() == [True, False, False, False]
    assert observation.evidence[:, 0].tolist() == [-6000, -1000, -7000]


def test_generation_beyond_a_negative_limit_is_an_anomaly():
    net_export_w, load_w = np.int32([-500, -1000, -500, -2000]), np.full(4, 2000, np.int32)
    charges_w = np.int32([[-1000, -1000, NO_GENERATION_W, NO_GENERATION_W], [0] * 4])
    observation = compare_with_envelopes(net_export_w, load_w, charges_w)
    assert observation.is_anomalous.tolist() == [True, False, True, False]
    assert observation.evidence[:, 2].tolist() == [1500, -2000, -500]


def test_only_consecutive_observations_count_and_evidence_expires():
    table = EvidenceTable(1, 2)
    for flags in ([1, 1], [1, 1], [1, 0], [0, 1]):
        table.record_observation(Observation(np.bool_(flags), np.ones((1, 2))), 0.0)
    assert table.rank_elements(RETENTION_S - 1).tolist() == [0]
    assert not len(table.rank_elements(RETENTION_S))


def test_obedient_homes_that_poll_every_five_minutes_give_no_anomaly():
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=2),
        duration_s=750,
        field=FieldSettings(model="realistic", polled_fraction=1.0),
        events=(HeatWave(at_s=100, factor=2.5, ramp_s=600), LIMIT),
    )
    timing = ConsensusTiming(heartbeat_s=4)
    cluster = VirtualCluster(scenario, consensus_timing=timing, physics_step_s=4, shard_count=1)
    VirtualRun(cluster)
    cluster.run_for(scenario.duration_s)
    assert list_anomalies(cluster).homes == []


def test_polled_inverters_that_ignore_their_limits_are_named():
    cluster = run_cluster(
        LIMIT, noncompliant_fraction=0.05, polled_fraction=1.0, poll_interval_s=60
    )
    cluster.run_for(180)
    inverters = cluster.fleet.machine.simulations[0].homes.inverters
    expected_ids = set(np.flatnonzero(inverters.excess_solar_w > 1000))
    listed_ids = {home.id for home in list_anomalies(cluster).homes}
    assert set() < expected_ids <= listed_ids <= set(inverters.noncompliant_homes)


def test_inverter_that_ignores_its_limit_is_named():
    scenario = Scenario(
        grid=GridSpec(homes=60, cells=3, feeders=2),
        field=FieldSettings(model="realistic", noncompliant_fraction=0.2),
        events=(replace(LIMIT, export_limit_mw=0.01),),
    )
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster
    cluster.run_for(20)
    home = cluster.fleet.machine.simulations[0].homes.inverters.excess_solar_w.argmax()
    cluster.run_for(200)

    assert home in [each.id for each in list_anomalies(cluster).homes]


def test_charger_that_ignores_its_limit_is_named_without_a_site_reading():
    limit = OperatorLimitEvent(at_s=0, name="peak", feeders=(0, 1), import_limit_mw=0)
    scenario = Scenario(grid=GridSpec(homes=60, cells=3, feeders=2), events=(limit,))
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=1)).cluster

    def remove_site_readings(frame):
        """Every battery and charger imports 1 kW."""
        unknown = np.full_like(frame.load_w, UNKNOWN)
        measured_w = np.where(frame.minimum_w < -1000, -1000, 0).astype(np.int32)
        return replace(frame, net_export_w=unknown, load_w=unknown, measured_w=measured_w)

    alter_frames(cluster, Telemetry, remove_site_readings)
    cluster.run_for(260)

    homes = list_anomalies(cluster).homes
    assert homes and all(home.evidence.startswith("its devices import") for home in homes)


@pytest.mark.parametrize(
    ("device_w", "export_limit_w", "is_anomalous"),
    [
        (5000, NO_GENERATION_W, True),
        (0, NO_GENERATION_W, False),
        (-3000, 1500, True),
        (-2000, 1500, False),
        (np.nan, NO_GENERATION_W, False),
        # A load of 0 breaks this limit and one of 4,000 W keeps it, with the same readings.
        (5000, 1500, False),
    ],
)
def test_device_reading_is_anomalous_only_if_no_load_explains_it(
    device_w, export_limit_w, is_anomalous
):
    charges_w = np.int32([[export_limit_w], [2000]])
    observation = compare_devices_with_envelopes(
        np.float32([device_w]), np.int32([69_000]), charges_w
    )
    assert observation.is_anomalous.tolist() == [is_anomalous]
