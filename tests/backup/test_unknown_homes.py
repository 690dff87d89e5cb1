"""A restored model lacks the homes that were added after its backup.

While such a home is offline it keeps its default, and no message names it. The true network here
has these homes as generation that no meter reports, which starts at `START_S`.
"""

from functools import cache
from itertools import pairwise

import numpy as np
import pytest

from cellvpp.audit.records import IntervalSample
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_ROW_COUNT
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import SourceVoltage, SwitchUnmetered
from cellvpp.simulator.fleet import conditions, shard, true_network
from cellvpp.simulator.virtual.network import GATEWAY
from tests.acceptance.comparison import list_fields
from tests.backup.test_later_changes import Backup
from tests.control.model_change.support import start_cluster

GRID = GridSpec(homes=300, cells=2, feeders=2)
UNKNOWN_HOME_COUNT = 6  # at each cell's farthest bus, each at the largest default
UNKNOWN_W = 1000 * Planning().default_export_kw * UNKNOWN_HOME_COUNT
START_S = 160


def find_farthest_buses(lv):
    buses = []
    for start, stop in pairwise(lv.bus_start):
        resistance_pu = lv.resistance_pu[start:stop, 0, 0].copy()
        for bus, parent in enumerate(lv.parent[start:stop]):
            resistance_pu[bus] += resistance_pu[parent] * (parent >= 0)
        buses.append(start + resistance_pu.argmax())
    return buses


@cache
def play_restore(unknown_w):
    """Return the gateway's frames before `START_S`, and the samples after it."""

    def build_true_grid(records, field, generator):
        grid = true_network.build_true_grid(records, field, generator)
        power = np.zeros((FIXED_ROW_COUNT, *grid.lv.resistance_pu.shape[:2]), np.float32)
        power[FIXED_GENERATION_W, find_farthest_buses(grid.lv)] = unknown_w
        return grid._replace(lv=grid.lv._replace(fixed_power=power))

    def record_packet(packet):
        if packet.source == GATEWAY and cluster.loop.now_s < cluster.origin_s + START_S:
            frames.append((packet.destination, list_fields(cluster, packet.message)))
        deliver_packet(packet)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(shard, "build_true_grid", build_true_grid)
        patch.setattr(
            conditions.Conditions,
            "compute_fixed_shares",
            lambda _, time_s: (0.0, float(time_s >= START_S)),
        )
        source = SourceVoltage(at_s=0, feeders=2, step_pu=0.015)  # so that voltage binds
        events = source, SwitchUnmetered(at_s=START_S)
        cluster = start_cluster(*events, is_watched=False, grid=GRID, duration_s=START_S + 40)
        cluster.run_for(12)
        Backup(cluster).restore_until_ready()
        frames, deliver_packet = [], cluster.network.deliver_packet
        cluster.network.deliver_packet = record_packet
        cluster.run_for(START_S)
    records = [record for _, record in cluster.environment.field_records]
    samples = [record for record in records if isinstance(record, IntervalSample)]
    return frames, [sample for sample in samples if sample.time_s > START_S]


def test_no_message_shows_an_offline_home_that_the_backup_lacks():
    (frames, samples), (other_frames, other_samples) = map(play_restore, (0, UNKNOWN_W))
    assert len(frames) > 50
    assert frames == other_frames
    assert other_samples[0].voltage_max_pu > samples[0].voltage_max_pu + 0.002


@pytest.mark.parametrize("unknown_w", [0, UNKNOWN_W])
def test_voltage_stays_in_the_band_whether_or_not_such_homes_exist(unknown_w):
    voltage_pu = max(sample.voltage_max_pu for sample in play_restore(unknown_w)[1])
    assert Planning().voltage_max_pu - 0.02 < voltage_pu <= Planning().voltage_max_pu


def test_neighbours_limits_fall_once_voltages_show_such_homes():
    export_w, other_export_w = (
        sum(sample.devices.net_export_w for sample in play_restore(unknown_w)[1][-2:])
        for unknown_w in (0, UNKNOWN_W)
    )
    assert other_export_w < export_w - UNKNOWN_W
