"""The evidence on a shard's homes, and the kernels with which `EvidenceRecord` writes it."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import HomeLimits
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import (
    BATTERY,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, noalias_kernel
from cellvpp.numerics.masks import get_contiguous_start, get_selected_index
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, NO_ANSWER, OFFLINE

# Values of `Commands.state`, for the newest setpoints that were sent to the home's cell.
UNREACHABLE: Final = 0  # its gateway has not acknowledged them
TIMED_OUT: Final = 1  # its gateway no longer waits for its answer
UNACKNOWLEDGED: Final = 2  # its answer may still come, so it is expected to follow them
ACKNOWLEDGED: Final = 3


class Commands(NamedTuple):
    """The change that each home was asked for, and that it holds. Shapes are (homes,)."""

    state: UInt8Array
    sent_w: Int32Array  # in the newest frame; 0 if the home did not offer
    held_w: Int32Array  # the newest that it has acknowledged, or is presumed to have received
    low_w: Int32Array  # the range over 0, `held_w` and all that it was sent since
    high_w: Int32Array
    held_expiry_s: Float64Array
    sent_expiry_s: Float64Array  # of the newest setpoints that it was sent while it offered


class Leases(NamedTuple):
    """The lease that each home holds, or held last."""

    margin_w: Int32Array  # (2, homes) its limits, less its defaults
    lapse_range_w: Int32Array  # (2, homes) the most that its end adds, and removes, in any weather
    earliest_expiry_s: Float64Array  # (homes,) of the newest one that it has certainly received
    expected_expiry_s: Float64Array
    latest_expiry_s: Float64Array  # of the newest one that it was sent


class Readings(NamedTuple):
    """The last telemetry of each home."""

    status: UInt8Array  # (homes,) in the newest round; `OFFLINE` if its gateway is unresponsive
    load_w: Int32Array  # (homes,)
    preferred_w: Int32Array  # (kinds, homes)
    battery_range_w: Int32Array  # (2, homes) magnitudes, up and down from the preferred power
    default_w: Int32Array  # (2, homes)
    weather: Float32Array  # (2, homes) its cell's, when it went offline; NaN if unknown


class Evidence(NamedTuple):
    commands: Commands
    leases: Leases
    readings: Readings
    is_common: BoolArray  # (homes,) it stopped offering together with more than the usual churn


class Round(NamedTuple):
    """A shard's homes after a round of envelopes. Arrays have shape (homes,)."""

    limits: HomeLimits
    charges_w: Int32Array  # (2, homes) the largest limits that it may still act on
    status: UInt8Array
    has_limits: BoolArray  # it is expected to receive `limits`, or has reported them
    expiry_s: Float64Array  # of the newest lease that it was sent
    solar_rating_w: Int32Array
    charger_rating_w: Int32Array


class Fetches(NamedTuple):
    """What gateways have reported of the leases that their polled homes fetched last."""

    is_polled: BoolArray  # (homes,)
    limits_w: Int32Array  # (2, homes)
    expiry_s: Float64Array
    default_w: Int32Array


class RoundTimes(NamedTuple):
    now_s: float
    status_delay_s: float  # the most by which slow links delay the news that a home is offline
    token_age_s: float  # by which a home's token precedes its gateway's, on average
    settle_s: float
    baseline_memory_s: float


def create_evidence(default_w: Int32Array) -> Evidence:
    """Return the evidence on homes that have never been reachable."""
    count = default_w.shape[1]

    def create_powers(*shape: int) -> Int32Array:
        return np.zeros((*shape, count), np.int32)

    return Evidence(
        Commands(np.zeros(count, np.uint8), *create_powers(4), *np.full((2, count), -np.inf)),
        Leases(*create_powers(2, 2), *np.full((3, count), -np.inf)),
        Readings(
            np.full(count, OFFLINE, np.uint8),
            *(create_powers(), create_powers(KIND_COUNT), create_powers(2), default_w.copy()),
            np.full((2, count), np.nan, np.float32),
        ),
        np.ones(count, np.bool_),
    )


@borrowing_kernel
def store_readings(
    table: DeviceTable, powers: DeviceRanges, status: UInt8Array, readings: Readings
) -> None:
    for band in range(len(table.band_start) - 1):
        kind = band % KIND_COUNT
        for device in get_span(table.band_start, band):
            home, power_w = np.uint32(table.home[device]), powers.preferred_w[device]
            if status[home] != OFFLINE:
                readings.preferred_w[kind, home] = power_w
                if kind == BATTERY:
                    readings.battery_range_w[UP, home] = powers.maximum_w[device] - power_w
                    readings.battery_range_w[DOWN, home] = power_w - powers.minimum_w[device]


@noalias_kernel
def store_leases(state: Round, times: RoundTimes, evidence: Evidence) -> None:
    """An online home holds its previous lease or reports a lapse, and may be sent a new one."""
    leases, readings, limits = evidence.leases, evidence.readings, state.limits
    for home in range(len(state.status)):
        readings.status[home] = status = state.status[home]
        if status == OFFLINE:
            continue
        has_limits = state.has_limits[home]
        is_remembered = leases.expected_expiry_s[home] + times.baseline_memory_s > times.now_s
        readings.load_w[home] = limits.load_w[home]
        if has_limits | (status == LAPSED) | (not is_remembered):
            _store_limit(state, evidence, EXPORT, home, is_remembered)
            _store_limit(state, evidence, IMPORT, home, is_remembered)
        if limits.is_offering[home] | has_limits:
            _store_lapse_range(state, evidence, home, is_remembered & (not has_limits))
        _store_expiries(state, times, leases, home)


@inline_kernel
def _store_limit(
    state: Round, evidence: Evidence, side: int, home: int, is_remembered: bool
) -> None:
    stored_w, margin_w = evidence.readings.default_w, evidence.leases.margin_w
    default_w, sent_w = state.limits.default_limits_w[side, home], state.limits.limits_w[side, home]
    held_w = narrow_int32(stored_w[side, home] + margin_w[side, home])
    held_w = sent_w if state.has_limits[home] else held_w if is_remembered else default_w
    stored_w[side, home] = default_w = min(default_w, held_w)
    margin_w[side, home] = held_w - default_w


@inline_kernel
def _store_expiries(state: Round, times: RoundTimes, leases: Leases, home: int) -> None:
    status, is_offering = state.status[home], state.limits.is_offering[home]
    earliest_s, expected_s = leases.earliest_expiry_s[home], leases.expected_expiry_s[home]
    latest_s, sent_s = leases.latest_expiry_s[home], state.expiry_s[home]
    if (status == LEASED) & is_offering:
        earliest_s = min(max(latest_s, times.now_s), sent_s) - times.status_delay_s
        expected_s = sent_s - times.token_age_s
    elif status == LAPSED:
        if earliest_s > times.now_s:  # a reboot, which needs no settling
            earliest_s = times.now_s - times.settle_s
        if expected_s > times.now_s:
            expected_s = earliest_s
        latest_s = min(latest_s, times.now_s)
    leases.earliest_expiry_s[home], leases.expected_expiry_s[home] = earliest_s, expected_s
    leases.latest_expiry_s[home] = sent_s if is_offering else latest_s


@inline_kernel
def _store_lapse_range(state: Round, evidence: Evidence, home: int, keeps_range: bool) -> None:
    """By day, a lapse removes the most in full sun without load. It adds most to a charging car."""
    limits_w, default_w = state.charges_w, state.limits.default_limits_w
    preferred_w, range_w = evidence.readings.preferred_w, evidence.leases.lapse_range_w
    battery_w, solar_w = preferred_w[BATTERY, home], preferred_w[SOLAR, home]
    export_w = max(state.solar_rating_w[home] * (solar_w > 0), battery_w + solar_w)
    import_w = state.charger_rating_w[home] - min(battery_w + solar_w, 0)
    up_w = min(import_w, limits_w[IMPORT, home]) - default_w[IMPORT, home]
    # A negative default stops devices, and takes no more than their whole power.
    down_w = min(min(export_w, limits_w[EXPORT, home]) - default_w[EXPORT, home], export_w)
    range_w[UP, home] = max(up_w, range_w[UP, home] * keeps_range)
    range_w[DOWN, home] = max(down_w, range_w[DOWN, home] * keeps_range)


@noalias_kernel
def apply_fetches(
    sent: Round, fetches: Fetches, now_s: float, held: HomeLimits, has_limits: BoolArray
) -> None:
    """Fill `held`, except for its load, and `has_limits`."""
    for home in range(len(sent.status)):
        is_polled = fetches.is_polled[home]
        is_lapsed = is_polled & (sent.status[home] == LAPSED)
        has_fetched = is_polled & (fetches.limits_w[EXPORT, home] != UNKNOWN)
        has_ended = is_lapsed | (has_fetched & (fetches.expiry_s[home] <= now_s))
        held.is_offering[home] = sent.limits.is_offering[home] & (not has_ended)
        has_limits[home] = sent.has_limits[home] | has_fetched
    for side in range(2):
        for home in range(len(sent.status)):
            fetched_w, limit_w = fetches.limits_w[side, home], sent.limits.limits_w[side, home]
            is_polled, default_w = fetches.is_polled[home], sent.limits.default_limits_w[side, home]
            held.limits_w[side, home] = fetched_w if is_polled & (fetched_w != UNKNOWN) else limit_w
            if is_polled & (sent.status[home] == LAPSED):  # it may lack the newest default
                default_w = fetches.default_w[side, home]
            held.default_limits_w[side, home] = default_w


@noalias_kernel
def store_polled_expiries(
    is_dated: BoolArray,
    is_offering: BoolArray,
    fetched_expiry_s: Float64Array,
    sent_expiry_s: Float64Array,
    leases: Leases,
) -> None:
    for home in range(len(is_dated)):
        if is_dated[home] & (fetched_expiry_s[home] > -np.inf):
            expiry_s = sent_expiry_s[home] if is_offering[home] else fetched_expiry_s[home]
            leases.earliest_expiry_s[home] = min(fetched_expiry_s[home], expiry_s)
            leases.expected_expiry_s[home] = leases.latest_expiry_s[home] = expiry_s


@noalias_kernel
def store_setpoints(
    table: DeviceTable,
    setpoints_w: Int32Array,
    is_addressed: BoolArray,
    is_offering: BoolArray,
    times_s: tuple[float, float],
    commands: Commands,
) -> None:
    """Record the frame `setpoints_w` (devices,).

    `times_s` is the newest expiry that all devices have followed, and the expiry of the frame.
    """
    settled_s, expiry_s = times_s
    for cell in range(len(is_addressed)):
        if not is_addressed[cell]:
            continue
        for home in get_span(table.home_start, cell):
            sent_s, sent_w = commands.sent_expiry_s[home], commands.sent_w[home]
            if (sent_s <= settled_s) | (commands.state[home] == UNACKNOWLEDGED):
                commands.held_w[home] = held_w = sent_w * (sent_s > settled_s)
                commands.held_expiry_s[home] = sent_s
                commands.low_w[home], commands.high_w[home] = min(held_w, 0), max(held_w, 0)
            commands.sent_w[home], commands.state[home] = 0, UNREACHABLE
        for device in get_span(table.band_start[::KIND_COUNT], cell):
            commands.sent_w[np.uint32(table.home[device])] += setpoints_w[device]
        for home in get_span(table.home_start, cell):
            commands.low_w[home] = min(commands.low_w[home], commands.sent_w[home])
            commands.high_w[home] = max(commands.high_w[home], commands.sent_w[home])
            if is_offering[home]:
                commands.sent_expiry_s[home] = expiry_s


@noalias_kernel
def store_answers(
    homes: Int64Array,
    confirmed_w: Int32Array,
    may_answer: BoolArray,
    expiry_s: float,
    commands: Commands,
) -> None:
    """Record one gateway's acknowledgement. `may_answer` has shape (homes of the shard,)."""
    first_home = get_contiguous_start(homes)
    for index in range(len(homes)):
        home = get_selected_index(homes, first_home, index)
        answer_w = confirmed_w[index]
        if answer_w == NO_ANSWER:
            commands.state[home] = UNACKNOWLEDGED if may_answer[home] else TIMED_OUT
        else:
            commands.state[home], commands.held_w[home] = ACKNOWLEDGED, answer_w
            commands.held_expiry_s[home] = commands.sent_expiry_s[home] = expiry_s
            # An answer does not name its revision, so it may be to an earlier one.
            commands.low_w[home] = min(answer_w, commands.sent_w[home], 0)
            commands.high_w[home] = max(answer_w, commands.sent_w[home], 0)
