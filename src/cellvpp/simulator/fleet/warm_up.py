"""Loads or compiles every kernel of the fleet, so that no frame waits for the compiler."""

from functools import cache
from typing import get_args

import numpy as np

from cellvpp.audit.network.branches import reduce_subtrees, sum_paths
from cellvpp.audit.network.curves import settle_curves
from cellvpp.audit.recorder import Recorder
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.grid.model import Grid
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.model.compiler import compile_in_memory
from cellvpp.numerics.narrowing import compile_narrowing_kernels
from cellvpp.protocol.gateway_frames import Envelopes, Poll, Setpoints
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldModelName, FieldSettings
from cellvpp.simulator.fleet.conditions import select_targets
from cellvpp.simulator.fleet.profiles import FieldProfiles
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.fleet.shard import ShardSimulation


class _LargeDeviceGrid(MinimalGrid):
    """Its device powers need 32 bits, for which the kernels have other signatures."""

    def build(self, feeders: range) -> Grid:
        grid = super().build(feeders)
        grid.homes.solar_w[grid.homes.solar_w.argmax()] = np.iinfo(np.int16).max
        return grid


def compile_kernels(phase_count: int) -> None:
    for model in get_args(FieldModelName):
        compile_model_kernels(phase_count, model)


@cache
def compile_model_kernels(
    phase_count: int, model: FieldModelName, has_large_device: bool = False
) -> None:
    """Play two intervals on a grid of one cell, and discard the output."""
    source = (_LargeDeviceGrid if has_large_device else MinimalGrid)(phase_count)
    index, store = compile_in_memory(source, Planning(), Timing())
    (shard,) = index.shards
    compile_narrowing_kernels()
    event = FieldLink(at_s=0, duplicate=1)
    settings = FleetSettings(
        boot_id=1,
        index=index,
        store=store,
        shards=[shard],
        planning=Planning(),
        timing=Timing(),
        seed=0,
        field=FieldSettings(model, volt_var=model == "realistic"),
    )
    scheduler = ScenarioScheduler(0.0)
    scheduler.origin_s = 0.0
    recorder = Recorder(shard.id, scheduler.get_scenario_time_s, lambda _: None)
    simulation = ShardSimulation(
        settings, shard, FieldProfiles([], []), scheduler, recorder, lambda *_: None
    )
    simulation.start_sampling()
    simulation.add_event(event, select_targets(event, index.layout, settings.seed))
    scheduler.finish_tasks()
    header = simulation.gateways.scopes[0].header
    lease = (*header, Token(settings.boot_id, 0.0), LeaseId(1, 1))
    limit_w, change_w = np.zeros(len(shard.homes), np.int32), np.zeros(shard.device_count, np.int32)
    for frame in (
        Poll(*header, True, True, meter_period_s=1.0),
        Envelopes(*lease, np.ones(1, np.float32), limit_w, limit_w),
        Setpoints(*lease, 1.0, 1.0, np.ones(1, np.uint8), change_w),
    ):
        simulation.gateways.receive_frame(0, frame)
        scheduler.advance_to(0.0)
    scheduler.advance_to(settings.interval_s)
    scheduler.finish_tasks()
    # A lease with absorption, a lower one, and its lapse.
    for sequence, export_w in enumerate((1, 0), 2):
        simulation.homes.leases.record_tokens(limit_w == 0, scheduler.now_s, None)
        lease = (*header, Token(settings.boot_id, scheduler.now_s), LeaseId(1, sequence))
        arrays = np.ones(1, np.float32), limit_w + export_w, limit_w
        envelopes = Envelopes(*lease, *arrays, absorbed_var_per_kw=limit_w + 1)
        simulation.homes.deliver_envelopes(envelopes, limit_w == 0)
    simulation.homes.leases.pulses.start_pulses(
        limit_w == 0, 0.1, np.ones(len(limit_w), np.float32), 0.0
    )
    simulation.homes.actuate_devices()
    scheduler.advance_to(2 * settings.interval_s)
    scheduler.finish_tasks()
    simulation.record_summary()
    simulation.homes.polled.report_fetches(scheduler.now_s)
    # The precise check, which only a feeder near a limit gets.
    network = simulation.homes.audit.network
    ratings_va = np.ones(len(limit_w), np.float32)
    load_alone, feeder = network.history.present.load_alone, network.get_feeder(0)
    feeder.measure_constraints(load_alone)
    settle_curves(ratings_va, lambda _: load_alone, feeder.solve_home_voltages_pu, 0 * ratings_va)
    values = np.zeros(len(feeder.parent))
    sum_paths(feeder.parent, reduce_subtrees(feeder.parent, values, False))
