"""The replicated state of a shard's cells: the envelope ledger and the dispatch log."""

from collections import deque
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.control.cell.dispatch_logs import claim_cells, count_shared_cells, remap_log
from cellvpp.control.cell.logged_evidence import HomeTable, LoggedCommands, append_command
from cellvpp.control.cell.undispatched.target_times import TargetTimes, add_target, remap_targets
from cellvpp.control.model_change.state import (
    apply_model_entry,
    find_old_positions,
    remap_array,
    remap_fields,
    remap_shares,
    scatter_limits,
)
from cellvpp.errors import SafetyError
from cellvpp.leases.image import (
    NO_CEILING,
    apply_change,
    create_empty_image,
    decode_image,
    encode_image,
    is_empty,
    raise_charges,
    remap_image,
)
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.entries import (
    HISTORY_LENGTH,
    AcceptedBlocks,
    AcceptedRevision,
    AcceptedShares,
    ActivateModel,
    CellEntry,
    CellSnapshot,
    CurtailmentDigest,
    DispatchLog,
    EnergyDigest,
    FrozenReadings,
    HeldBlocks,
    HomeEvidence,
    LeaseRound,
    LimitTable,
    ModelEntry,
    ModelState,
    OfflineLoads,
    OpenLoop,
    SampleTime,
    TrackingEntry,
    TrackingState,
    UndispatchedEnergy,
    UnmeteredRound,
    UnresponsiveDevices,
)
from cellvpp.protocol.schedule import DEFAULT_RESOURCE

_UNMETERED_ROUND_COUNT: Final = 16  # they cover the time that settlement has yet to log
_ENTRY_DECODER: Final = create_decoder(CellEntry)
_SNAPSHOT_DECODER: Final = create_decoder(CellSnapshot)


class CellState:
    """What every replica of a cell group holds."""

    def __init__(self, shard: Shard) -> None:
        self.model = ModelState()
        self.ledger = create_empty_image((2, len(shard.homes)))
        self.peak_sunlight = 0.0  # of the newest round
        self.sent_id: LeaseId | None = NO_LEASE_ID  # of the newest envelopes; 0.4.0 stored none
        self.shares: AcceptedShares | None = None  # of the highest sequence
        self.dispatch_logs = {DEFAULT_RESOURCE: DispatchLog()}  # by resource
        self.blocks: AcceptedBlocks | None = None
        self.homes = HomeTable()
        self.limit_table = LimitTable()
        self.offline_loads: OfflineLoads | None = None
        self.unmetered_rounds: list[UnmeteredRound] = []
        self.frozen_readings: FrozenReadings | None = None
        self.curtailment: CurtailmentDigest | None = None
        self.energy: EnergyDigest | None = None
        self.undispatched: UndispatchedEnergy | None = None
        self.target_times: TargetTimes = []
        self.unresponsive: UnresponsiveDevices | None = None
        self.sample_time: SampleTime | None = None
        self.history: deque[tuple[int, int]] = deque(maxlen=HISTORY_LENGTH)
        self.history_resources: deque[str] = deque(maxlen=HISTORY_LENGTH)  # of its newest elements

    @property
    def commands(self) -> LoggedCommands:
        """Those of all resources. Each cell's are in order."""
        logs = sorted(self.dispatch_logs.values(), key=lambda log: log.sequence)
        return [command for log in logs for command in log.commands]

    @property
    def last_sequence(self) -> int:
        return self.shares.sequence if self.shares else 0

    def apply(self, data: bytes) -> None:
        match _ENTRY_DECODER.decode(data):
            case LeaseRound(change, peak_sunlight=peak_sunlight, sent_id=sent_id):
                self.ledger, self.peak_sunlight = apply_change(self.ledger, change), peak_sunlight
                self.sent_id = self.sent_id if sent_id == NO_LEASE_ID else sent_id
            case HomeEvidence() | CurtailmentDigest() | EnergyDigest() | AcceptedBlocks() as digest:
                self._apply_digest(digest)
            case LimitTable() as table:
                self.limit_table = table
            case OfflineLoads() | FrozenReadings() | UndispatchedEnergy() as record:
                self._apply_telemetry_record(record)
            case UnmeteredRound() as newest:
                self.unmetered_rounds = [*self.unmetered_rounds, newest][-_UNMETERED_ROUND_COUNT:]
            case SampleTime() as sample_time:
                self.sample_time = sample_time
            case AcceptedShares() as shares:
                self._accept_shares(shares)
            case entry if isinstance(entry, TrackingEntry):
                self._apply_tracking_entry(entry)
            case entry if isinstance(entry, ModelEntry):
                self.model = apply_model_entry(self.model, entry)
                if isinstance(entry, ActivateModel):
                    self._remap_arrays(entry)

    def create_snapshot(self) -> list[bytes]:
        snapshot = CellSnapshot(
            encode_image(self.ledger),
            self.shares,
            list(self.history),
            curtailment=self.curtailment,
            limit_table=self.limit_table,
            dispatch_logs=self.dispatch_logs,
            history_resources=list(self.history_resources),
            homes=self.homes.create_entry(),
            energy=self.energy,
            unresponsive=self.unresponsive,
            model=self.model,
            home_count=self.ledger.limits.shape[1],
            peak_sunlight=self.peak_sunlight,
            offline_loads=self.offline_loads,
            unmetered_rounds=self.unmetered_rounds,
            sent_id=self.sent_id,
            sample_time=self.sample_time,
            frozen_readings=self.frozen_readings,
            blocks=self.blocks,
            undispatched=self.undispatched,
            target_times=self.target_times,
        )
        return [ENCODER.encode(snapshot)]

    def restore_snapshot(self, parts: list[bytes]) -> None:
        snapshot: CellSnapshot = _SNAPSHOT_DECODER.decode(parts[0])
        home_count = snapshot.home_count or self.ledger.limits.shape[1]
        self.model, self.ledger = snapshot.model, decode_image(snapshot.ledger, (2, home_count))
        self.shares, self.energy = snapshot.shares, snapshot.energy
        self.limit_table, self.curtailment = snapshot.limit_table, snapshot.curtailment
        self.unresponsive, self.unmetered_rounds = snapshot.unresponsive, snapshot.unmetered_rounds
        self.peak_sunlight, self.offline_loads = snapshot.peak_sunlight, snapshot.offline_loads
        self.sent_id, self.sample_time = snapshot.sent_id, snapshot.sample_time
        self.frozen_readings = snapshot.frozen_readings
        self.blocks = snapshot.blocks
        self.undispatched, self.target_times = snapshot.undispatched, snapshot.target_times
        self.history = deque(snapshot.history, maxlen=HISTORY_LENGTH)
        self.history_resources = deque(snapshot.history_resources, maxlen=HISTORY_LENGTH)
        log = DispatchLog(
            None, self.last_sequence, self.shares, snapshot.commands or [], snapshot.tracking
        )
        if self.shares and snapshot.commands is None:
            append_command(log.commands, self.shares)
        self.dispatch_logs = snapshot.dispatch_logs or {DEFAULT_RESOURCE: log}
        self.homes = HomeTable()
        if snapshot.homes:
            self.homes.apply_entry(snapshot.homes)

    def _apply_telemetry_record(
        self, record: OfflineLoads | FrozenReadings | UndispatchedEnergy
    ) -> None:
        match record:
            case OfflineLoads(ids, load_w, True) if old := self.offline_loads:
                is_kept, is_known = ~np.isin(old.ids, ids), load_w != UNKNOWN
                self.offline_loads = OfflineLoads(
                    np.append(old.ids[is_kept], ids[is_known]),
                    np.append(old.load_w[is_kept], load_w[is_known]),
                )
            case OfflineLoads():
                self.offline_loads = record
            case FrozenReadings():
                self.frozen_readings = record
            case UndispatchedEnergy():
                self.undispatched = record

    def _apply_digest(
        self, digest: HomeEvidence | CurtailmentDigest | EnergyDigest | AcceptedBlocks
    ) -> None:
        match digest:
            case HomeEvidence():
                self.homes.apply_entry(digest)
            case CurtailmentDigest():
                self.curtailment = digest
            case EnergyDigest():
                self.energy = digest
            case AcceptedBlocks():
                self.blocks = digest

    def _accept_shares(self, shares: AcceptedShares) -> None:
        sequence, members, resource = shares.sequence, shares.members, shares.resource
        for log in self.dispatch_logs.values():
            if sequence <= log.sequence and count_shared_cells(members, log.members):
                raise SafetyError(f"dispatch {sequence} logged after {log.sequence}")
        own = self.dispatch_logs.get(resource)
        if own is None or not np.array_equal(np.asarray(own.members), np.asarray(members)):
            self.dispatch_logs = claim_cells(self.dispatch_logs, resource, members)
        log = self.dispatch_logs[resource]
        log.sequence, log.shares = sequence, shares
        self.shares = shares if sequence > self.last_sequence else self.shares
        append_command(log.commands, shares)
        self.target_times = add_target(self.target_times, shares)
        self.history.append((sequence, int(shares.share_w.sum())))
        self.history_resources.append(resource)

    def _apply_tracking_entry(self, entry: TrackingEntry) -> None:
        if isinstance(entry, UnresponsiveDevices):
            self.unresponsive = entry
            return
        log = self.dispatch_logs.get(entry.resource) or DispatchLog()
        match entry:
            case AcceptedRevision(sequence) if sequence != log.sequence:
                raise SafetyError(f"dispatch {sequence} revised after {log.sequence}")
            case AcceptedRevision():
                append_command(log.commands, entry)
            case TrackingState():
                log.tracking = entry
            case OpenLoop():
                log.tracking = None
                log.shares = log.shares and replace(log.shares, has_prompt_answers=True)

    def _remap_arrays(self, entry: ActivateModel) -> None:
        homes = find_old_positions(entry.old_ids.homes, entry.ids.homes)
        cells = find_old_positions(entry.old_ids.cells, entry.ids.cells)
        if is_empty(self.ledger):
            self.ledger = create_empty_image((2, len(homes)))
        else:
            arrival_w = scatter_limits(entry.arrivals, entry.ids.homes, fill=0)
            self.ledger = remap_image(self.ledger, homes, arrival_w)
        if assumed := entry.assumed_charges:
            held_w = scatter_limits(assumed.homes, entry.ids.homes, fill=-NO_CEILING)
            self.ledger = raise_charges(self.ledger, held_w, assumed.may_be_slow)
        self.target_times = remap_targets(self.target_times, cells)
        if self.curtailment:
            self.curtailment = remap_fields(self.curtailment, homes, "shares")
        if self.shares:
            self.shares = remap_shares(self.shares, cells, homes)
        self.dispatch_logs = {
            resource: remap_log(log, cells, homes) for resource, log in self.dispatch_logs.items()
        }
        if np.isin([new_id for _, new_id in entry.feeder_moves], entry.ids.feeders).any():
            for log in self.dispatch_logs.values():
                log.shares = log.shares and replace(log.shares, has_moved_homes=True)
        if self.blocks and (held := self.blocks.held):
            sums_w = (remap_array(each, cells) for each in (held.change_w, held.committed_w))
            self.blocks = replace(
                self.blocks, held=HeldBlocks(held.logged_at, held.duration_s, *sums_w)
            )
        if self.unresponsive:
            self.unresponsive = remap_fields(self.unresponsive, homes, "home_flags")
