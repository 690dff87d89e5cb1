"""Loads or compiles every kernel of the roles, so that no dispatch or takeover waits for one."""

from datetime import UTC, datetime
from functools import cache
from typing import Final

import numpy as np

from cellvpp.consensus.storage import RecoveredState
from cellvpp.control.cell.evidence.restoration import compile_restoration_kernels
from cellvpp.control.cell.polled.issuer import compile_order_kernels
from cellvpp.control.cell.tracking.division import divide_pulse
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.control.limits.allocation import compile_allocation_kernels
from cellvpp.control.node import ControlNode
from cellvpp.envelopes.curves.energisation import compile_screen_kernels
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.full_branches import compile_ceiling_kernels
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unread_gaps import compile_gap_kernels
from cellvpp.envelopes.safety.unread_power import compile_evidence_kernels
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.grid.source import PolledGrid
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.market.devices import DeviceTable
from cellvpp.model.compiler import compile_in_memory
from cellvpp.model.topology import Shard, Topology
from cellvpp.numerics.arrays import KIND_COUNT
from cellvpp.numerics.narrowing import compile_narrowing_kernels
from cellvpp.protocol import gateway_frames as protocol
from cellvpp.protocol.requests import GetCell, GetFeeder, PostTarget
from cellvpp.protocol.timing import Timing

_STEP_S: Final = 0.02
_STEPS_PER_REQUEST: Final = 100
_FAULTS_FROM_S: Final = 4.5  # after both targets; overvoltage and offline homes have own kernels
_BLOCK_MS: Final = 60_000
_POLLED_FRACTION: Final = 0.4
_LATE_ANSWERS_FROM_S: Final = 3.0  # for the second target, which starts the closed loop
_INFEASIBLE_TARGET_MW: Final = -1.0  # it needs one more kernel than a feasible target


def create_node(phase_count: int, polled_fraction: float = 0.0) -> ControlNode:
    """Return the only node of a one-cell cluster. This needs the kernels that build models."""
    grid = PolledGrid(MinimalGrid(phase_count), (polled_fraction, polled_fraction))
    index, store = compile_in_memory(grid, Planning(), Timing())
    topology = Topology(index)
    placement = dict.fromkeys(range(topology.group_count), (0,))
    nodes = [NodeInfo(0, "", "", "")]
    settings = NodeSettings(0, 1, 0, nodes, placement, topology, store, timing=index.timing)
    return ControlNode(settings, RecoveredState(), 0.0)


@cache
def compile_kernels(phase_count: int) -> None:
    """Lease, dispatch and describe one cell, and discard the output."""
    compile_narrowing_kernels()
    node, now_s = create_node(phase_count, _POLLED_FRACTION), 0.0
    (shard,) = node.settings.topology.shards
    # One of the two is still open when new offers arrive, which needs another kernel.
    first_target, second_target = (
        PostTarget(name, datetime.fromtimestamp(0, UTC), export_change_mw=_INFEASIBLE_TARGET_MW)
        for name in ("first", "second")
    )
    for request in (GetFeeder(0), first_target, second_target, GetCell(0)):
        node.submit(request, lambda _: None, now_s)
        for _ in range(_STEPS_PER_REQUEST):
            now_s += _STEP_S
            output = node.advance(now_s)
            if output.write_batch is not None:
                node.confirm_durable(output.write_batch.id, now_s)
            for gateway_id, frame in output.gateway_frames:
                if answer := _answer_frame(frame, shard, now_s):
                    node.receive_from_gateway(gateway_id, answer, now_s)
            if output.has_background_work:
                node.run_background(now_s)
    tiers = Tiers(MinimalGrid(phase_count).build(range(1)), Planning())
    compile_ceiling_kernels(tiers)
    compile_evidence_kernels(tiers)
    compile_gap_kernels(tiers)
    compile_screen_kernels(tiers)
    _compile_pulse_kernels()
    compile_restoration_kernels()
    compile_order_kernels()
    compile_allocation_kernels()


def _compile_pulse_kernels() -> None:
    """The warm-up's homes follow no pulses."""
    start, empty = np.zeros(1, np.int32), np.zeros(0, np.int32)
    table, band_w = DeviceTable(start, start, empty), np.zeros((0, KIND_COUNT), np.int32)
    divide_pulse(table, band_w, empty, np.zeros((2, 0), np.int32), np.zeros(0, np.bool_))


def _answer_frame(
    frame: protocol.HeadFrame, shard: Shard, now_s: float
) -> protocol.FieldFrame | None:
    home_count, header = len(shard.homes), (frame.gateway, frame.shard, frame.model_version)
    zeros = np.zeros(home_count, np.int32)
    if isinstance(frame, protocol.Setpoints):
        is_final = now_s < _LATE_ANSWERS_FROM_S
        confirmed_w = zeros if is_final else zeros + protocol.NO_ANSWER
        return protocol.Acknowledgement(*header, frame.lease_id, is_final, confirmed_w)
    if isinstance(frame, protocol.Envelopes):
        return None
    status = np.full(home_count, protocol.LEASED, np.uint8)
    if now_s >= _FAULTS_FROM_S:
        status[::2] = protocol.OFFLINE
    return protocol.Telemetry(
        *header,
        token=Token(1, now_s),
        lease_id=LeaseId(0, 0),
        status=status,
        settled_epoch=zeros,
        settled_sequence=zeros,
        default_export_w=zeros,
        default_import_w=zeros,
        load_w=zeros,
        voltage_mpu=np.full(home_count, 1000 if now_s < _FAULTS_FROM_S else 1100, np.int32),
        preferred_w=np.full(shard.device_count, 5000, np.int32),
        minimum_w=np.zeros(shard.device_count, np.int32),
        maximum_w=np.full(shard.device_count, 5000, np.int32),
        stored_wh=np.zeros(1, np.int32),
        storable_wh=np.zeros(1, np.int32),
        net_export_w=zeros,
        fetch_age_ms=zeros,
        fetched_duration_ms=zeros + _BLOCK_MS,
        block_start_ms=zeros,
        block_end_ms=zeros + _BLOCK_MS,
    )
