"""One row per home: its newest lease from the cluster, and its newest report from its client."""

from itertools import pairwise
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.model import POLLED_CLASS
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import UNKNOWN, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.gateway_frames import NO_LEASE, Envelopes, HomeRegister

READING_COLUMNS: Final = (
    "site_export_w",
    "site_export_var",
    "device_export_w",
    "generation_w",  # of the device meters that export; unknown unless it has several
    "voltage_v",  # the highest of its phases
    "lowest_voltage_v",
)
# Times are on the monotonic clock. Limits are export, import, generation cap and load cap.
_CLUSTER_COLUMNS: Final[dict[str, Any]] = {
    "installed_w": np.zeros(2, np.int32),  # what its registered devices can export and import
    "register_version": np.int64(-1),  # of the newest register that has it as a polled home
    # The newest lease:
    "shard": np.int32(-1),
    "model_version": np.int64(-1),
    "lease_id": np.int64(0),
    "expiry_s": -np.inf,
    "limits_w": np.full(4, UNKNOWN, np.int32),
    "cap_expiry_s": -np.inf,  # a control that is built later has no caps
    "cap_ramp_s": 0.0,
    "default_w": np.zeros(2, np.int32),
    "default_version": np.int64(0),  # counts the changes of `default_w`
    "round_version": np.int64(-1),  # the model version of the newest round, even without a lease
    "default_id": np.int64(0),  # of the newest round with defaults in that version
    "settled_id": np.int64(0),
    "is_volt_var_disabled": False,  # its default sets 0 var, and such a control has settled
    "inherited_expiry_s": -np.inf,  # `served_expiry_s` as the previous process left it
}
# What the client has fetched or reported. These survive a restart, so none may release capacity.
CLIENT_COLUMNS: Final[dict[str, Any]] = {
    "contact_expiry_s": -np.inf,  # two poll intervals after its last poll
    "served_default_w": np.zeros(2, np.int32),  # the largest default that it may hold
    "served_expiry_s": -np.inf,  # the latest end of any control
    # Its newest control, until the response: when it was served, when it ends, and its caps.
    "pending_s": -np.inf,
    "pending_expiry_s": -np.inf,
    "pending_caps_w": np.full(2, UNKNOWN, np.int32),
    "started_expiry_s": -np.inf,
    "started_limits_w": np.array([0, 0, UNKNOWN, UNKNOWN], np.int32),
    "started_s": -np.inf,
    "ramp_start_w": np.array([0, 0, np.inf, np.inf]),  # the least that applied at `started_s`
    "previous_limits_w": np.array([0, 0, np.inf, np.inf]),  # and during the control before
    # Its last export and import limits that a lower one replaced, oldest first, and when:
    "replaced_limits_w": np.zeros((8, 2), np.int32),
    "replaced_s": np.full(8, -np.inf),
    "cap_changed_s": -np.inf,  # the start of the newest control that changed a cap
    "empty_poll_s": -np.inf,  # of its last poll that found no control
    "reading_s": -np.inf,
    "newest_reading_s": -np.inf,  # later than `reading_s` if its meters have different periods
    "reading_duration_s": 0.0,
    "reading_expiry_s": -np.inf,
    "is_reading_complete": False,
    **dict.fromkeys(READING_COLUMNS, np.nan),
    "last_load_w": np.nan,  # as its site and device meters last showed it together
    "estimated_load_w": np.nan,  # of the newest telemetry
    "available_w": np.nan,  # the estimate of its solar power without curtailment
    "charging_w": np.nan,  # likewise of its EV charger
    "available_read_s": -np.inf,  # the time of the reading that each is from
    "charging_read_s": -np.inf,
    "available_least_w": np.nan,  # the magnitude that was read, if the estimate is the rating
    "charging_least_w": np.nan,
    "available_limit_w": np.nan,  # the export or import limit at the time of each one's reading
    "charging_limit_w": np.nan,
}
TIME_COLUMNS: Final = {name for name in CLIENT_COLUMNS if name.endswith("_s")} - {
    "reading_duration_s"
}
_COLUMNS: Final = _CLUSTER_COLUMNS | CLIENT_COLUMNS
_ROW_TYPE: Final = np.dtype(
    [(name, np.asarray(value).dtype, np.shape(value)) for name, value in _COLUMNS.items()]
)
_INITIAL_ROW: Final = np.array([tuple(_COLUMNS.values())], _ROW_TYPE)


def get_followed_limits_w(rows: NDArray[np.void], now_s: float) -> Float64Array:
    """Return the limits of each home's started control, or else of its default, (homes, 4)."""
    limits_w: Int32Array = rows["started_limits_w"].copy()
    is_lapsed = rows["started_expiry_s"] <= now_s
    limits_w[is_lapsed, :2], limits_w[is_lapsed, 2:] = rows["served_default_w"][is_lapsed], UNKNOWN
    return np.where(limits_w == UNKNOWN, np.inf, limits_w)


def _compute_settled_s(rows: NDArray[np.void], ramp_s: float) -> Float64Array:
    """Return the time after which a limit must have ended to affect each reading, (homes, 1)."""
    return np.asarray(rows["reading_s"] - rows["reading_duration_s"] - ramp_s)[:, None]


def compute_peak_limits_w(rows: NDArray[np.void], now_s: float, ramp_s: float) -> Float64Array:
    """Return the highest export and import limits since each home's reading began, (homes, 2).

    A limit applies until the ramp to a lower one has ended, `ramp_s` after the change.
    """
    settled_s = _compute_settled_s(rows, ramp_s)
    replaced_w = rows["replaced_limits_w"] * (settled_s < rows["replaced_s"])[..., None]
    started_w = rows["started_limits_w"][:, :2] * (settled_s < rows["started_expiry_s"][:, None])
    followed_w = get_followed_limits_w(rows, now_s)[:, :2]
    return np.asarray(np.max([replaced_w.max(axis=1), started_w, followed_w], axis=0))


def record_replaced_limits(
    row: NDArray[np.void], old_w: NDArray[Any], new_w: NDArray[Any], end_s: float, ramp_s: float
) -> None:
    """Append `old_w` to the history in `row`, of shape (1,), unless `new_w` is at least as high.

    The oldest entry is merged into the next while it can affect the reading.
    """
    if (new_w >= old_w).all():
        return
    limits_w, times_s = row["replaced_limits_w"][0], row["replaced_s"][0]
    if _compute_settled_s(row, ramp_s).item() < times_s[0]:
        limits_w[1], times_s[1] = limits_w[:2].max(axis=0), times_s[:2].max()
    limits_w[:], times_s[:] = np.vstack([limits_w[1:], old_w]), np.append(times_s[1:], end_s)


def compute_least_rise_w(
    rows: NDArray[np.void], time_s: Float64Array | float, ramp_s: float
) -> Float64Array:
    """Return how far each home's limits have ramped up since `started_s`, (homes, 1)."""
    ramp_fraction = np.nan_to_num((time_s - rows["started_s"]) / max(ramp_s, 1)).clip(0, 2)
    return np.asarray(rows["installed_w"].max(axis=1) * ramp_fraction)[:, None]


def _list_names(register: HomeRegister) -> list[str]:
    spans = pairwise([0, *register.name_lengths.cumsum().tolist()])
    return [register.names[start:stop].decode() for start, stop in spans]


class HomeTable:
    """A home keeps its row across shards and model versions."""

    def __init__(self) -> None:
        self.terms = LeaseClass()  # of the active model, once `has_terms`
        self.has_terms = False
        self.rows = _INITIAL_ROW[:0]
        self.index_by_name: dict[str, int] = {}  # polled homes only
        self._index_by_id: dict[int, int] = {}
        self._version_by_name: dict[str, int] = {}  # of the newest register that has each

    def add_register(self, register: HomeRegister) -> Int64Array:
        """Return the row index of each home in `register`."""
        by_id = self._index_by_id
        indices = [by_id.setdefault(home, len(by_id)) for home in register.home_ids.tolist()]
        self.rows = np.concatenate([self.rows, _INITIAL_ROW.repeat(len(by_id) - len(self.rows))])
        device_w = np.column_stack([register.solar_w, register.ev_charger_w])
        self.rows["installed_w"][indices] = device_w + register.battery_w[:, None]
        self._reset_returned_homes(register, np.array(indices, np.int64))
        initial_w = 0 if register.initial_export_w is None else register.initial_export_w
        default_w = self.rows["default_w"][:, 0]
        has_round = self.rows["round_version"][indices] >= 0
        default_w[indices] = np.where(has_round, default_w[indices], initial_w)
        names = _list_names(register)
        for index, name, lease_class in zip(indices, names, register.lease_class, strict=True):
            if register.model_version < self._version_by_name.get(name, 0):
                continue
            self._version_by_name[name] = register.model_version
            if lease_class == POLLED_CLASS:
                self.index_by_name[name] = index
            else:
                self.index_by_name.pop(name, None)
        return np.array(indices, np.int64)

    def _reset_returned_homes(self, register: HomeRegister, indices: Int64Array) -> None:
        """Drop the lease and default of each home that another gateway may have served meanwhile.

        A release through that gateway leaves them uncharged.
        """
        rows, polled = self.rows, indices[register.lease_class == POLLED_CLASS]
        versions = rows["register_version"][polled]
        returned = polled[(versions >= 0) & (versions < register.model_version - 1)]
        for column in ("expiry_s", "default_w", "round_version"):
            rows[column][returned] = _INITIAL_ROW[column]
        rows["default_version"][returned] += 1
        rows["register_version"][polled] = versions.clip(register.model_version)

    def remove_register(self, register: HomeRegister) -> None:
        """Forget the names that no register newer than `register` has."""
        for name in _list_names(register):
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
        rows["settled_id"][indices[is_accepted & has_moved]] = 0
        accepted = indices[is_accepted]
        duration_s = frame.polled_duration_s.astype(float).repeat(register.home_counts)
        rows["shard"][accepted] = frame.shard
        rows["model_version"][accepted] = frame.model_version
        rows["lease_id"][accepted] = lease_id
        rows["expiry_s"][accepted] = frame.token.time_s + duration_s[is_accepted]
        rows["cap_ramp_s"][accepted] = register.settle_s
        limits_w: list[Int32Array | None] = [frame.export_limit_w, frame.import_limit_w]
        if not frame.keeps_caps:
            limits_w += frame.generation_cap_w, frame.load_cap_w
            rows["cap_expiry_s"][accepted] = frame.token.time_s + frame.cap_validity_s
        for column, limit_w in enumerate(limits_w):
            rows["limits_w"][accepted, column] = (
                UNKNOWN if limit_w is None else limit_w[is_accepted]
            )
        for column, default_w in enumerate((frame.default_export_w, frame.default_import_w)):
            if default_w is not None:
                rows["default_id"][indices[takes_default]] = lease_id
                is_changed = default_w != rows["default_w"][indices, column]
                is_changed &= takes_default & (default_w != UNKNOWN)
                rows["default_w"][indices[is_changed], column] = default_w[is_changed]
                rows["default_version"][indices[is_changed]] += 1
