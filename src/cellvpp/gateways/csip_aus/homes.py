"""One row per home: its newest lease from the cluster, and its newest report from its client."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.gateways.registers import list_home_names
from cellvpp.grid.model import POLLED_CLASS
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Int64Array
from cellvpp.protocol.gateway_frames import (
    BLOCK_FIELDS,
    BLOCK_TERMS,
    NO_LEASE,
    Envelopes,
    HomeRegister,
)

POWER_TOLERANCE_W: Final = 50  # a reading this close to a limit counts as being at that limit
_ROUND_TIMEOUT_S: Final = 12.0
READING_COLUMNS: Final = (
    "site_export_w",
    "site_export_var",
    "device_export_w",
    "generation_w",  # of the device meters that export; unknown unless it has several
    "battery_w",  # unknown unless the device meters show it
    "voltage_v",  # the highest of its phases
    "lowest_voltage_v",
)
# Times are on the monotonic clock. Limits are export and import.
_CLUSTER_COLUMNS: Final[dict[str, Any]] = {
    "installed_w": np.zeros(2, np.int32),  # what its registered devices can export and import
    "battery_rating_w": np.int32(0),
    "battery_capacity_wh": np.int32(0),
    "register_version": np.int64(-1),  # of the newest register that has it as a polled home
    # The newest lease:
    "shard": np.int32(-1),
    "model_version": np.int64(-1),
    "lease_id": np.int64(0),
    "expiry_s": -np.inf,
    "limits_w": np.zeros(2, np.int32),
    "is_energised": True,
    "block_spans_s": np.full((2, 2), -np.inf),  # the start and the end of each of two blocks
    "block_limits_w": np.full((2, 2), UNKNOWN, np.int32),
    "block_battery_w": np.full(2, UNKNOWN, np.int32),  # the change from its baseline
    "control_ramp_s": 0.0,  # the direct homes' `settle_s`, which heads expect of a block
    "default_w": np.zeros(2, np.int32),
    "default_is_energised": True,
    "has_unsafe_curve": False,  # as in its register
    "default_version": np.int64(0),  # counts the changes of the default
    "round_version": np.int64(-1),  # the model version of the newest round, even without a lease
    "round_s": -np.inf,  # the time of that round's token
    "default_id": np.int64(0),  # of the newest round with defaults in that version
    "settled_id": np.int64(0),
    "is_volt_var_disabled": False,  # its default sets 0 var, and such a control has settled
    "inherited_expiry_s": -np.inf,  # `served_expiry_s` as the previous process left it
    "lease_deadline_s": -np.inf,  # until which a poll after an absence waits for a lease
}
# What the client has fetched or reported. These survive a restart, so none may release capacity.
CLIENT_COLUMNS: Final[dict[str, Any]] = {
    "contact_expiry_s": -np.inf,  # two poll intervals after its last poll
    # What its declarations allow; `evidence` writes these:
    "is_leasable": False,
    "disabled_limits": np.uint8(0),  # bits of `DOEControlType`
    "enabled_modes": np.uint32(0),  # bits of `DERControlType`
    "ramp_span_w": np.inf,  # by which it can lower a limit in `settle_s`
    "is_disconnected": False,
    "battery_mode": np.uint8(0),  # of `batteries`
    "battery_rates_w": np.zeros(2, np.int32),
    "reserve_wh": 0.0,
    "faults": np.uint8(0),  # bits of `home_faults`
    "served_default_w": np.zeros(2, np.int32),  # the largest default that it may hold
    "served_is_energised": True,  # whether one of those defaults is
    "served_expiry_s": -np.inf,  # the latest end of any control
    "served_block_spans_s": np.full((2, 2), -np.inf),  # in its newest controls
    "served_block_limits_w": np.full((2, 2), UNKNOWN, np.int32),
    "served_block_battery_w": np.full(2, np.nan),  # its power, not its change
    "block_period_s": np.full(2, -np.inf),  # that holds its blocks since its reading began
    # For each of its last fetches with blocks, oldest first: the lowest export and import limits,
    # and the lowest export limit less the battery's power; and until when they can apply.
    "fetched_blocks_w": np.zeros((4, 3), np.float32),
    "fetched_blocks_s": np.full(4, -np.inf),
    "fetched_s": -np.inf,  # of its started control, or of a later poll that found none
    "fetched_limits_w": np.zeros(2, np.int32),  # the envelope of its started control
    "started_expiry_s": -np.inf,
    "started_limits_w": np.zeros(2, np.int32),
    "started_s": -np.inf,
    "ramp_start_w": np.zeros(2),  # the least that applied at `started_s`
    "previous_limits_w": np.zeros(2),  # and during the control before
    # Its last export and import limits that a lower one replaced, oldest first, and when:
    "replaced_limits_w": np.zeros((8, 2), np.int32),
    "replaced_s": np.full(8, -np.inf),
    "limit_changed_s": -np.inf,  # the start of the newest control that changed a limit
    "reading_s": -np.inf,
    "newest_reading_s": -np.inf,  # later than `reading_s` if its meters have different periods
    "reading_duration_s": 0.0,
    "reading_expiry_s": -np.inf,
    "is_reading_complete": False,
    **dict.fromkeys(READING_COLUMNS, np.nan),
    "last_load_w": np.nan,  # as its site and device meters last showed it together
    "battery_meter_id": np.int64(-1),  # a checksum of its mRID
    "baseline_battery_w": np.nan,
    "is_self_consuming": False,  # in its battery's last reading outside a block
    "charge_fraction": np.nan,
    "charge_fraction_s": -np.inf,
    "counter_ws": 0.0,  # net export
    "counter_s": -np.inf,
    "counter_epoch": np.int32(0),
    "register_ws": np.nan,  # its site meter's own net export at `counter_s`
    "is_counter_in_block": False,
}
TIME_COLUMNS: Final = {name for name in CLIENT_COLUMNS if name.endswith("_s")} - {
    "reading_duration_s"
}
_COLUMNS: Final = _CLUSTER_COLUMNS | CLIENT_COLUMNS
_ROW_TYPE: Final = np.dtype(
    [(name, np.asarray(value).dtype, np.shape(value)) for name, value in _COLUMNS.items()]
)
_INITIAL_ROW: Final = np.array([tuple(_COLUMNS.values())], _ROW_TYPE)


def find_block_readings(rows: NDArray[np.void] | np.void, start_s: Any, end_s: Any) -> BoolArray:
    """Mark the homes whose power a block may have lowered between `start_s` and `end_s`."""
    span_s = rows["block_period_s"]
    return np.asarray((start_s < span_s[..., 1]) & (span_s[..., 0] <= end_s))


class HomeTable:
    """A home keeps its row across shards and model versions."""

    def __init__(self) -> None:
        self.terms = LeaseClass()  # of the active model, once `has_terms`, if it has such homes
        self.has_terms = False
        self.rows = _INITIAL_ROW[:0]
        self.index_by_name: dict[str, int] = {}  # polled homes only
        self._index_by_id: dict[int, int] = {}
        self._version_by_name: dict[str, int] = {}  # of the newest register that has each

    def add_register(self, register: HomeRegister, now_s: float) -> Int64Array:
        """Return the row index of each home in `register`."""
        by_id = self._index_by_id
        indices = [by_id.setdefault(home, len(by_id)) for home in register.home_ids.tolist()]
        self.rows = np.concatenate([self.rows, _INITIAL_ROW.repeat(len(by_id) - len(self.rows))])
        device_w = np.column_stack([register.solar_w, register.ev_charger_w])
        self.rows["installed_w"][indices] = device_w + register.battery_w[:, None]
        self.rows["battery_rating_w"][indices] = register.battery_w
        self.rows["battery_capacity_wh"][indices] = register.battery_wh
        self._reset_returned_homes(register, np.array(indices, np.int64), now_s)
        initial_w = 0 if register.initial_export_w is None else register.initial_export_w
        default_w = self.rows["default_w"][:, 0]
        has_round = self.rows["round_version"][indices] >= 0
        default_w[indices] = np.where(has_round, default_w[indices], initial_w)
        flags = register.has_unsafe_curve
        self.rows["has_unsafe_curve"][indices] = False if flags is None else flags
        names = list_home_names(register)
        for index, name, lease_class in zip(indices, names, register.lease_class, strict=True):
            if register.model_version < self._version_by_name.get(name, 0):
                continue
            self._version_by_name[name] = register.model_version
            if lease_class == POLLED_CLASS:
                self.index_by_name[name] = index
            else:
                self.index_by_name.pop(name, None)
        return np.array(indices, np.int64)

    def _reset_returned_homes(
        self, register: HomeRegister, indices: Int64Array, now_s: float
    ) -> None:
        """Drop the lease and default of each home that another gateway may have served meanwhile.

        A release through that gateway leaves them uncharged. Versions can jump, so a home with a
        round that is more recent than any such release has stayed.
        """
        rows, polled = self.rows, indices[register.lease_class == POLLED_CLASS]
        versions = rows["register_version"][polled]
        has_gap = (versions >= 0) & (versions < register.model_version - 1)
        timeout_s = min(self.terms.settle_s, _ROUND_TIMEOUT_S)
        returned = polled[has_gap & (rows["round_s"][polled] + timeout_s <= now_s)]
        for column in ("expiry_s", "default_w", "round_version"):
            rows[column][returned] = _INITIAL_ROW[column]
        rows["default_version"][returned] += 1
        rows["register_version"][polled] = versions.clip(register.model_version)

    def remove_register(self, register: HomeRegister) -> None:
        """Forget the names that no register newer than `register` has."""
        for name in list_home_names(register):
            if self._version_by_name.get(name) == register.model_version:
                del self._version_by_name[name]
                self.index_by_name.pop(name, None)

    def accept_leases(
        self, frame: Envelopes, register: HomeRegister, indices: Int64Array, is_newest: bool
    ) -> None:
        """Apply rules 2, 3 and 8 of the gateway protocol to the polled homes at `indices`.

        A home without a lease also takes its default from a frame that `is_newest` in its shard.
        The ledger may release the previous default before that home's next poll.
        """
        if frame.polled_duration_s is None:
            return
        rows, lease_id = self.rows, frame.lease_id.pack()
        has_moved = rows["shard"][indices] != frame.shard
        is_newer = np.where(
            has_moved,
            frame.model_version > rows["model_version"][indices],
            lease_id > rows["lease_id"][indices],
        )
        is_accepted = (
            is_newer & (frame.export_limit_w != NO_LEASE) & (register.lease_class == POLLED_CLASS)
        )
        round_versions = rows["round_version"][indices]
        takes_default = is_newest & (frame.model_version >= round_versions)
        takes_default = is_accepted | (takes_default & (register.lease_class == POLLED_CLASS))
        rows["default_id"][indices[takes_default & (frame.model_version != round_versions)]] = 0
        takes_default &= lease_id > rows["default_id"][indices]
        rows["round_version"][indices[takes_default]] = frame.model_version
        rows["round_s"][indices[takes_default]] = frame.token.time_s
        rows["settled_id"][indices[is_accepted & has_moved]] = 0
        accepted = indices[is_accepted]
        duration_s = frame.polled_duration_s.astype(float).repeat(register.home_counts)
        rows["shard"][accepted] = frame.shard
        rows["model_version"][accepted] = frame.model_version
        rows["lease_id"][accepted] = lease_id
        rows["expiry_s"][accepted] = frame.token.time_s + duration_s[is_accepted]
        rows["limits_w"][accepted, 0] = frame.export_limit_w[is_accepted]
        rows["limits_w"][accepted, 1] = frame.import_limit_w[is_accepted]
        is_energised = frame.is_energised
        rows["is_energised"][accepted] = True if is_energised is None else is_energised[is_accepted]
        rows["control_ramp_s"][accepted] = register.settle_s
        self._accept_blocks(frame, accepted, is_accepted)
        self._accept_defaults(frame, indices, takes_default)

    def _accept_blocks(
        self, frame: Envelopes, accepted: Int64Array, is_accepted: BoolArray
    ) -> None:
        """Store the times, the two limits and the battery's change of each block."""
        terms = np.full((len(accepted), len(BLOCK_FIELDS), len(BLOCK_TERMS)), UNKNOWN, np.int32)
        for slot, names in enumerate(BLOCK_FIELDS):
            for column, name in enumerate(names):
                if (values := getattr(frame, name)) is not None:
                    terms[:, slot, column] = values[is_accepted]
        spans_ms = terms[..., :2]
        spans_s = np.where(spans_ms == UNKNOWN, -np.inf, frame.token.time_s + spans_ms / 1000)
        self.rows["block_spans_s"][accepted] = spans_s
        self.rows["block_limits_w"][accepted] = terms[..., 2:4]
        self.rows["block_battery_w"][accepted] = terms[..., 4]

    def _accept_defaults(
        self, frame: Envelopes, indices: Int64Array, takes_default: BoolArray
    ) -> None:
        rows, indices = self.rows, indices[takes_default]
        old_w = rows["default_w"][indices]
        new_w, has_default = old_w.copy(), np.zeros(len(indices), np.bool_)
        for column, default_w in enumerate((frame.default_export_w, frame.default_import_w)):
            if default_w is not None:
                rows["default_id"][indices] = frame.lease_id.pack()
                is_known = default_w[takes_default] != UNKNOWN
                np.copyto(new_w[:, column], default_w[takes_default], where=is_known)
                has_default |= is_known
        was_energised, flags = rows["default_is_energised"][indices], frame.default_is_energised
        is_energised = np.where(
            has_default, True if flags is None else flags[takes_default] != 0, was_energised
        )
        is_changed = (new_w != old_w).any(axis=1) | (is_energised != was_energised)
        rows["default_w"][indices], rows["default_is_energised"][indices] = new_w, is_energised
        rows["default_version"][indices[is_changed]] += 1
