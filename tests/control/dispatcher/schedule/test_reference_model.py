"""The true power equals that of a reference model, over random commands, faults and clocks."""

import random

import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.dispatcher.schedule.support import (
    cancel_block,
    create_block,
    get_schedule,
    measure_power_mw,
    set_schedule,
    skew_wall_clocks,
)
from tests.control.limits.test_recovery import lose_dispatcher_table

POWERS_MW = 0, -0.05, -0.1
RAMP_S = 300
TOLERANCE_MW = 0.008  # a ramp moves by 0.0013 MW in an interval


class ReferenceSchedule:
    """The blocks that run, each with the power from which it ramps."""

    def __init__(self):
        self.blocks = []

    def compute_power_mw(self, now):
        for block, start_mw in self.blocks:
            if block.starts_at <= now < block.ends_at:
                elapsed_s = (now - block.starts_at).total_seconds()
                progress = min(elapsed_s / block.ramp_s, 1) if block.ramp_s else 1
                return start_mw + progress * (block.export_change_mw - start_mw)
        return 0

    def set_blocks(self, blocks, now):
        first, second = blocks
        start_mw = self.compute_power_mw(now) if first.starts_at <= now else 0
        is_adjacent = second.starts_at == first.ends_at
        self.blocks = [(first, start_mw), (second, first.export_change_mw * is_adjacent)]

    def cancel_block(self, now):
        if any(block.starts_at <= now < block.ends_at for block, _ in self.blocks):
            later = [(block, start_mw) for block, start_mw in self.blocks if block.starts_at > now]
            self.blocks = [(block, 0) for block, _ in later]

    def is_near_edge(self, now):
        edges = (time for block, _ in self.blocks for time in (block.starts_at, block.ends_at))
        return any(abs((now - time).total_seconds()) < 2 for time in edges)


def draw_blocks(cluster, generator):
    start_s = generator.choice([-280, -250, -100, 0, 20])
    return [
        create_block(
            cluster,
            offset_s,
            ramp_s=generator.choice([0, RAMP_S]),
            export_change_mw=generator.choice(POWERS_MW),
        )
        for offset_s in (start_s, start_s + generator.choice([300, 320]))
    ]


@pytest.mark.parametrize("seed", range(4))
def test_plant_follows_the_reference_schedule(seed):
    generator, reference = random.Random(seed), ReferenceSchedule()
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=300, cells=3, feeders=1)))
    cluster.wait_until_ready()
    cluster.start_scenario()
    offsets_s, stopped_node = skew_wall_clocks(cluster), None
    offsets_s[generator.randrange(len(offsets_s))] = generator.choice([-120, 120])
    cluster.run_for(20)
    for _ in range(14):
        command = generator.choice(["set", "set", "set", "cancel", "post", "failover", "recover"])
        now, posted_mw = cluster.read_wall_clock(), 0
        if command == "set" or not get_schedule(cluster).version:
            reference.set_blocks(blocks := draw_blocks(cluster, generator), now)
            set_schedule(cluster, *blocks)
        elif command == "cancel":
            reference.cancel_block(now)
            cancel_block(cluster)
        elif command == "post":
            cluster.post_target(posted_mw := -0.02)
        elif stopped_node is not None:
            cluster.nodes[stopped_node].start()
            stopped_node = None
        elif command == "failover":
            cluster.kill_node(stopped_node := cluster.find_head_node(DISPATCHER_GROUP))
        else:
            lose_dispatcher_table(cluster)
            reference.blocks = []
            cluster.run_for(13)
        for added_mw in (posted_mw, 0, 0):
            cluster.run_for(8)
            if not reference.is_near_edge(now := cluster.read_wall_clock()):
                expected_mw = reference.compute_power_mw(now) + added_mw
                assert measure_power_mw(cluster)[0] == pytest.approx(expected_mw, abs=TOLERANCE_MW)
