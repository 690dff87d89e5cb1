"""Counts the rare states that a run reaches, to show that the seeds do exercise them."""

from typing import Final

import msgspec

from cellvpp.audit.records import Lapses
from cellvpp.audit.run_records import RunRecords
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.messages import Append, AppendRejected, Heartbeat, InstallChunk, TimeoutNow
from cellvpp.control.feeder.head import FeederHead
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.model.topology import get_role
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.messages import PrepareCommand, Relayed, Summary
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet

# Every counter that the driver, the fault injector and this module can raise.
COUNTER_NAMES: Final = (
    *("three-phase grid", "realistic field", "standard curves"),
    *("message lost", "message duplicated", "message delayed", "link cut in one direction"),
    *("kill node", "pause node", "partition node", "fault between a step and its output"),
    *("slow disk", "fail disk", "write failed", "write torn"),
    *("disk empty", "disk stale", "disk corrupt", "corrupt frame skipped"),
    *("gateway cut off", "gateway keeps reconnecting", "gateway sends invalid telemetry"),
    *("post from a second client", "late retry of a post"),
    *("append rejected", "leadership transferred", "replica moved to another node"),
    *("sealed group re-formed", "message relayed"),
    *("dispatcher snapshot sent", "feeder snapshot sent", "cell snapshot sent"),
    *("envelopes sent while a group has two heads", "envelopes sent after a newer head's"),
    *("lease shortened by its grant", "residual above its grant", "lease lapsed"),
    *("defaults sent", "defaults above their grant", "polled leases sent"),
    *("model change active", "model change aborted", "model change refused"),
    "home fenced to change shard",
    *("scheduled target", "block terms sent", "block cancelled", "home de-energised"),
    *("post without a report", "report stored that the desk never received"),
    *("shortfall: capacity", "shortfall: stale", "shortfall: unreachable"),
    *("shortfall: no_quorum", "shortfall: unconfirmed"),
)


class CoverageCounter:
    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        self._counters = counters = cluster.environment.counters
        counters["three-phase grid"] += cluster.topology.index.phase_count == 3
        counters["realistic field"] += cluster.scenario.field.model == "realistic"
        counters["standard curves"] += cluster.scenario.field.volt_var
        self._epochs: dict[int, int] = {}  # the newest that has sent envelopes, by group
        add_observer = cluster.network.add_observer
        add_observer(Envelopes, self._count_round)
        add_observer(Summary, self._count_summary)
        add_observer(PrepareCommand, self._count_departures)
        add_observer(Append, self._count_append)
        add_observer(InstallChunk, self._count_snapshot)
        add_observer(Relayed, self._count_relayed)
        add_observer(AppendRejected, lambda _: counters.update(["append rejected"]))
        add_observer(TimeoutNow, lambda _: counters.update(["leadership transferred"]))

    def count_records(self, records: RunRecords) -> None:
        counters = self._counters
        counters["lease lapsed"] += len(records.list_field_records(Lapses))
        received = {report.sequence for _, report in records.list_received_reports()}
        counters["post without a report"] += len(records.desk) - len(received)
        for report in records.stored_reports or ():
            counters["scheduled target"] += bool(report.is_scheduled)
            is_lost = report.request_id.startswith("desk") and report.sequence not in received
            counters["report stored that the desk never received"] += is_lost
            for cause, shortfall_mw in msgspec.structs.asdict(report.shortfall_by_cause_mw).items():
                counters[f"shortfall: {cause}"] += shortfall_mw > 0

    def _count_append(self, packet: Packet) -> None:
        if packet.destination not in self._cluster.settings.placement[packet.message.group]:
            self._counters["replica moved to another node"] += 1
        for entry in packet.message.entries:
            match entry.payload:
                case Membership(is_unanimous=True, is_sealed=True):
                    self._counters["sealed group re-formed"] += 1

    def _count_relayed(self, packet: Packet) -> None:
        self._counters["message relayed"] += not isinstance(packet.message.message, Heartbeat)

    def _count_departures(self, packet: Packet) -> None:
        self._counters["home fenced to change shard"] += len(packet.message.departures.ids)

    def _count_round(self, packet: Packet) -> None:
        cluster, counters, frame = self._cluster, self._counters, packet.message
        group, epoch = cluster.topology.shards[frame.shard].cell_group, frame.lease_id.epoch
        self._epochs[group] = max(epoch, self._epochs.get(group, 0))
        counters["envelopes sent after a newer head's"] += epoch < self._epochs[group]
        counters["envelopes sent while a group has two heads"] += len(cluster.list_heads(group)) > 1
        counters["defaults sent"] += frame.default_export_w is not None
        for flags in (frame.is_energised, frame.default_is_energised):
            counters["home de-energised"] += flags is not None and not flags.all()
        counters["polled leases sent"] += frame.polled_duration_s is not None
        is_short = frame.duration_s < cluster.scenario.timing.envelope_lease_s
        counters["lease shortened by its grant"] += bool((is_short & (frame.duration_s > 0)).any())

    def _count_summary(self, packet: Packet) -> None:
        summary, request = packet.message, packet.message.grant_request
        if not (request and request.held_ids.all()):
            return
        for head in self._cluster.list_heads(summary.group):
            version = head.context.topology.index.version
            if isinstance(head, FeederHead) and version == summary.model_version:
                ledger = head.grants.ledger
                for name, reported, granted in (
                    ("residual above its grant", request.residuals, ledger.limits),
                    ("defaults above their grant", request.default_grants, ledger.defaults),
                ):
                    self._counters[name] += bool((reported[:BAND] > granted[:BAND]).any())

    def _count_snapshot(self, packet: Packet) -> None:
        self._counters[f"{get_role(packet.message.group)} snapshot sent"] += 1
