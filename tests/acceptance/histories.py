"""Histories that no controller can tell apart; `journal/equal-messages.md` has the arguments.

Each feeder has one cell, so that no reachable home's voltage depends on a cut-off one's power.
"""

from functools import cache, partial
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import BATTERY, EXPORT, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import MeterReading, Setpoints, Telemetry
from cellvpp.simulator import field_events
from cellvpp.simulator.field_events import CloudEdge, CutCells, EvSurge, FieldLink, select_cells
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import PauseNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.network import GATEWAY
from tests.acceptance.comparison import CALM_INTERVAL_COUNT, play_history

GRID = GridSpec(homes=1800, cells=9, feeders=9)
FAULT_S = 4.0 * CALM_INTERVAL_COUNT
PAUSE_S = FAULT_S + 1
CUT = CutCells(at_s=FAULT_S + 0.5, cells=3)
ADDED_LOAD_W = 500


def create_scenario(targets_mw, duration_s, *events, grid=GRID, **options):
    desk = DeskTable(targets=tuple(Target(at_s, mw) for at_s, mw in targets_mw.items()))
    return Scenario(grid=grid, duration_s=duration_s, desk=desk, events=events, **options)


def get_time_s(cluster):
    return cluster.loop.now_s - cluster.origin_s


def mark_homes(simulation, cells):
    home_counts = np.diff(simulation.homes.equipment.table.home_start)
    return np.repeat(np.isin(simulation.shard.cells, cells), home_counts)


def schedule_reboot(cluster, at_s, cells, spares_batteries=False):
    for simulation in cluster.fleet.machine.simulations.values():
        powers = simulation.homes.equipment.powers
        is_spared = spares_batteries & (powers.minimum_w[BATTERY] < powers.maximum_w[BATTERY])
        homes = np.flatnonzero(mark_homes(simulation, cells) & ~is_spared).astype(np.int32)
        cluster.loop.call_later(at_s, simulation.homes.reboot_homes, homes)


def override_loads(homes, change_load):
    """Call `change_load(load_w)` at each physics step, to change that array in place."""
    compute_power = homes.equipment.loads.compute_power

    def compute_changed_power(solar_time_s, load_w):
        compute_power(solar_time_s, load_w)
        change_load(load_w)

    homes.equipment.loads.compute_power = compute_changed_power


@cache
def play_cut_cells(target_mw=-1, **options):
    """The cut cells are clear or dark, and their homes reboot or do not, one interval later."""
    cloud = CloudEdge(at_s=FAULT_S + 4, solar_systems=1, ramp_s=0, irradiance=0)

    def reboot(has_reboot, cluster):
        """A reboot of no home rounds the simulator's energy counters at the same instant."""
        cells = select_cells(CUT, cluster.topology.layout, 0)
        schedule_reboot(cluster, FAULT_S + 4, cells if has_reboot else [])

    with patch.object(field_events, "select_area", lambda _, *others: select_cells(CUT, *others)):
        return [
            play_history(
                create_scenario({0: target_mw}, 64, CUT, *events, **options),
                partial(reboot, has_reboot),
            )
            for has_reboot in (False, True)
            for events in ((), (cloud,))
        ]


@cache
def play_polled_restarts():
    """As `play_cut_cells`, with mostly polled homes. Those report nothing until they poll.

    Only the reports are compared after 40 s. A simulated lapse then splits the integration of every
    energy counter of its shard, which moves other homes' counters by up to 15 Ws.
    """
    played = play_cut_cells(-0.3, field=FieldSettings(polled_fraction=0.7, poll_interval_s=32))
    return [
        history._replace(frames=[frame for frame in history.frames if frame[0] < 40])
        for history in played
    ]


@cache
def play_lost_acknowledgement():
    """All links fail at a step, before its setpoints or after them. Homes may then reboot.

    Either all do, or only those without a battery, as after an update of one kind of inverter.
    In the last history, a cloud and the cars have arrived, so the defaults limit import instead.
    """

    def cut_links(has_setpoints, has_reboot, cluster):
        def is_lost(packet):
            elapsed_s = get_time_s(cluster) - FAULT_S
            is_spared = has_setpoints and elapsed_s < 1 and isinstance(packet.message, Setpoints)
            is_field_link = GATEWAY in (packet.source, packet.destination)
            return is_field_link and elapsed_s >= 0 and not is_spared

        cluster.network.drop_rules.append(is_lost)
        if has_reboot:
            schedule_reboot(cluster, FAULT_S + 4, range(GRID.cells), spares_batteries=has_setpoints)

    scenario = create_scenario({0: 0, FAULT_S: -2, FAULT_S + 4: 0}, 32)
    cases = ((False, False), (True, False), (False, True), (True, True))
    played = [play_history(scenario, partial(cut_links, *case)) for case in cases]
    counts = GRID.resolve_counts()
    cloud = CloudEdge(at_s=FAULT_S + 2, solar_systems=counts.solar_systems, ramp_s=0)
    surge = EvSurge(at_s=FAULT_S + 2, ev_chargers=counts.ev_chargers)
    charging = replace(scenario, events=(cloud, surge))
    return [*played, play_history(charging, partial(cut_links, False, True))]


@cache
def play_partitioned_shard():
    """Beyond the partition, the first shard's nodes still reach its gateway, or that is dead."""
    far_nodes = set()

    def partition(is_gateway_dead, cluster):
        shard, placement = cluster.topology.shards[0], cluster.settings.placement
        far_nodes.update(set(placement[shard.cell_group]) - set(placement[DISPATCHER_GROUP]))

        def is_lost(packet):
            ends = {packet.source, packet.destination}
            if GATEWAY in ends:
                is_cut = is_gateway_dead or not ends & far_nodes
                is_cut = is_cut if packet.message.shard == shard.id else bool(ends & far_nodes)
            else:
                is_cut = len(ends & far_nodes) == 1
            return is_cut and get_time_s(cluster) >= FAULT_S + 0.5

        cluster.network.drop_rules.append(is_lost)

    scenario = create_scenario({0: -1}, 80, cluster=ClusterTable(nodes=6))
    return [
        play_history(
            scenario, partial(partition, is_dead), lambda node: node not in far_nodes, shard_count=3
        )
        for is_dead in (False, True)
    ]


@cache
def play_paused_cluster():
    """Every node pauses within an interval of an absolute target. A cloud then arrives, or not.

    A paused node reads no frame, so only the earlier ones count.
    """
    pause, solar_count = PauseNode(at_s=PAUSE_S, node="all"), GRID.resolve_counts().solar_systems
    cloud = CloudEdge(at_s=FAULT_S + 4.5, solar_systems=solar_count, ramp_s=0, irradiance=0)
    desk = DeskTable(targets=(Target(0, net_export_mw=3.5),))
    played = [
        play_history(Scenario(grid=GRID, duration_s=28, desk=desk, events=(pause, *events)))
        for events in ((), (cloud,))
    ]
    return [
        history._replace(frames=[frame for frame in history.frames if frame[0] < PAUSE_S])
        for history in played
    ]


@cache
def play_offline_loads():
    """A lapsed home at its export limit covers a new load with solar power that it had curtailed.

    So its net export is unchanged, and not even its neighbours' voltages show the load. If a load
    falls by half, it curtails that much more.
    """

    def change_loads(is_rising, cluster):
        def change_load(homes, load_w):
            state, powers = homes.leases.state, homes.equipment.powers
            curtailed_w = powers.maximum_w[SOLAR] - load_w - state.applied_w[EXPORT]
            if get_time_s(cluster) > 60:
                step_w = ADDED_LOAD_W if is_rising else -load_w // 2
                load_w += step_w * (~state.is_leased & (curtailed_w > 1.5 * ADDED_LOAD_W))

        for simulation in cluster.fleet.machine.simulations.values():
            override_loads(simulation.homes, partial(change_load, simulation.homes))

    scenario = create_scenario(
        {0: -1.5},
        80,
        FieldLink(at_s=FAULT_S + 0.5, offline=0.25),
        grid=replace(GRID, batteries=0, ev_chargers=0),
    )
    scenario = replace(scenario, planning=replace(scenario.planning, power_factor=1.0))
    changes = None, partial(change_loads, True), partial(change_loads, False)
    return [play_history(scenario, change) for change in changes]


@cache
def play_missing_site_meters():
    """A third of the homes lose their site readings. Their loads then fall or rise by half."""
    cells = range(3)

    def hide_loads(factor, cluster):
        simulations, deliver_packet = (
            cluster.fleet.machine.simulations,
            cluster.network.deliver_packet,
        )
        last_load_w = {
            shard: each.homes.equipment.powers.load_w.copy() for shard, each in simulations.items()
        }

        def change_load(is_hidden, load_w):
            if get_time_s(cluster) > FAULT_S + 4:
                load_w[is_hidden] = factor * load_w[is_hidden]

        def deliver_without_site_readings(packet):
            frame = packet.message
            if isinstance(frame, Telemetry | MeterReading) and get_time_s(cluster) > FAULT_S:
                frame = remove_site_readings(
                    frame, simulations[frame.shard], cells, last_load_w[frame.shard]
                )
            deliver_packet(replace(packet, message=frame))

        cluster.network.deliver_packet = deliver_without_site_readings
        for simulation in simulations.values():
            override_loads(simulation.homes, partial(change_load, mark_homes(simulation, cells)))

    scenario = Scenario(
        start_time="17:00",
        duration_s=40,
        grid=replace(GRID, batteries=0, ev_chargers=0),
        desk=DeskTable(targets=(Target(0, net_export_mw=-0.5),)),
    )
    return [play_history(scenario, partial(hide_loads, factor)) for factor in (0.5, 1.5)]


def remove_site_readings(frame, simulation, cells, last_load_w):
    """Return `frame` as a CSIP-AUS gateway builds it if `cells` have only device readings."""
    is_hidden, equipment = mark_homes(simulation, cells), simulation.homes.equipment
    if isinstance(frame, Telemetry):
        names = ("load_w", "voltage_mpu", "net_export_w", "net_export_var", "net_export_ws")
        fields = {
            name: np.where(is_hidden, UNKNOWN, values)
            for name in names
            if (values := getattr(frame, name)) is not None
        }
        return replace(frame, estimated_load_w=np.where(is_hidden, last_load_w, UNKNOWN), **fields)
    error_w, counts = np.add.reduceat(
        [is_hidden * (equipment.powers.load_w - last_load_w), is_hidden],
        equipment.table.home_start[:-1],
        axis=1,
        dtype=np.int32,
    )
    return replace(frame, net_export_w=frame.net_export_w + error_w, estimated_home_count=counts)
