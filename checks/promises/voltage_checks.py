"""P1: the box of the defaults, the box of the live envelopes, and the voltages that occurred.

A box has every device power S in `-import_limit <= S <= max(export_limit + load, 0)`, within the
ratings. Runs are at noon, so the clear-sky power is no further bound.
"""

from collections.abc import Iterator
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from checks.promises.live_envelopes import NO_POWER_W, ShardEnvelopes, iterate_shards
from checks.promises.physics import find_home_phases, locate_connections, solve_voltages
from checks.promises.promise import INTERVAL_S, NEW_PLANNING, Results
from checks.promises.record import Record

UPPER, LOWER = 1, -1  # the sides of a band
NORMAL_BAND_PU = {LOWER: 0.94, UPPER: 1.10}
EMERGENCY_BAND_PU = {LOWER: 0.90, UPPER: 1.13}
LOAD_ALONE_ALLOWANCE_PU = 0.002  # only where load alone is outside the band
MIN_WORSENING_PU = 1e-4
SOURCE_TOLERANCE_PU = 0.005
LOAD_VAR_PER_W = np.tan(np.arccos(0.95))
PLANNING_LOAD_W = 1700  # per home, inside the planning bound
READING_AGES_S = INTERVAL_S * np.arange(4)  # a round may rest on any of these readings
ALL_PHASES = 7  # a corner is the mask of the phases whose homes are at their upper end
# Export with commanded absorption raises the voltage by about this fraction of that without.
ABSORBED_EFFECT = 0.6
# The volt-var curve of AS/NZS 4777.2:2020, Australia A: exported var over the rating, by voltage.
CURVE_VOLTAGES_PU, CURVE_FRACTIONS = np.array([207, 220, 240, 258]) / 230, (0.44, 0, 0, -0.6)
CURVE_GAIN, CURVE_TOLERANCE, MAX_CURVE_ITERATION_COUNT = 0.4, 5e-4, 60


class Case(NamedTuple):
    """A box, and the conditions under which it is solved. Arrays have the shape (homes,)."""

    limits_w: np.ndarray  # (2, homes)
    load_w: np.ndarray
    export_var: np.ndarray  # of load
    source_offset_pu: float = 0.0
    absorbed_var_per_w: np.ndarray | float = 0.0
    has_curves: bool = False  # every inverter's, at the voltages at which they settle


def check_default_voltages(record: Record) -> Results:
    """P1: any powers inside the defaults that homes may hold are safe over the planning bounds."""
    for shard in iterate_shards(record):
        end_times_s = [time_s for time_s, _ in shard.default_history[1:]] + [np.inf]
        checked_w = {}  # by whether the new model is active
        for (_, defaults_w), end_s in zip(shard.default_history, end_times_s, strict=True):
            time_s = np.nextafter(end_s, 0)
            is_new_model = time_s >= shard.activated_s
            if (defaults_w > checked_w.get(is_new_model, -np.inf)).any():
                checked_w[is_new_model] = defaults_w
                for side, corner, case in _iterate_planning_cases(shard, defaults_w):
                    voltages_pu, is_violated = _evaluate_case(shard, case, side, corner, time_s)
                    yield _describe_result(shard, voltages_pu, is_violated, side, time_s)


def check_upper_voltages(record: Record) -> Results:
    """P1, P2: no limit grows so that powers inside the live envelopes pass the upper limit."""
    return _check_growth(record, UPPER)


def check_lower_voltages(record: Record) -> Results:
    """P1, P2: no limit grows so that powers inside the live envelopes pass the lower limit."""
    return _check_growth(record, LOWER)


def check_model_activation(record: Record) -> Results:
    """Every shard activates the new model, and only once its live envelopes and defaults fit it."""
    for shard in iterate_shards(record):
        yield shard.activated_s < np.inf, f"shard {shard.id} never polled with the new version"
        for side in (UPPER, LOWER):
            corners = _list_corners(shard, side)
            yield from _check_live_box(shard, side, corners, shard.activated_s, is_all_growth=True)


def check_measured_voltages(record: Record) -> Results:
    """P1: every reading is in the normal band, or with three phases in the emergency band."""
    band_pu = NORMAL_BAND_PU if record.settings.phase_count == 1 else EMERGENCY_BAND_PU
    for frame in record.list_frames("Telemetry"):
        if range_pu := frame.fields.get("voltage_range_pu"):
            yield (
                range_pu[0] >= band_pu[LOWER] and range_pu[1] <= band_pu[UPPER],
                f"{range_pu} pu in shard {frame['shard']} at {frame.sent_s:.2f} s",
            )


def check_field_audit(record: Record) -> Results:
    """P1: the fleets' own audit of true voltages, ratings and leases finds nothing."""
    yield bool(record.true_samples), "the fleets wrote no records"
    for violation in record.field_violations:
        yield False, violation


def _check_growth(record: Record, side: int) -> Results:
    """Each round has the uniform corner, and one of the mixed corners in rotation."""
    for shard in iterate_shards(record):
        uniform, *mixed = _list_corners(shard, side)
        for index, frame in enumerate(shard.rounds):
            corners = [uniform, *mixed[index % 6 :][:1]]
            yield from _check_live_box(shard, side, corners, frame.sent_s)


def _check_live_box(
    shard: ShardEnvelopes, side: int, corners: list[int], time_s: float, is_all_growth: bool = False
) -> Results:
    """Fail the buses that growth at `time_s` worsened, if they fail under every recent reading."""
    limits_w = shard.compute_live_limits(time_s, time_s)
    create_case = cache(partial(_create_live_case, shard, limits_w, time_s))
    newest, earlier_s = create_case(READING_AGES_S[0]), np.nextafter(time_s, 0)
    for corner in corners:
        voltages_pu, is_violated = _evaluate_case(shard, newest, side, corner, time_s)
        if is_violated.any():
            earlier_w = (
                NO_POWER_W if is_all_growth else shard.compute_live_limits(earlier_s, earlier_s)
            )
            earlier = newest._replace(limits_w=np.minimum(newest.limits_w, earlier_w))
            worsening_pu = side * (voltages_pu - _solve_corner(shard, earlier, corner, time_s))
            is_violated &= worsening_pu > MIN_WORSENING_PU
        for age_s in READING_AGES_S[1:]:
            if is_violated.any():
                is_violated &= _evaluate_case(shard, create_case(age_s), side, corner, time_s)[1]
        yield _describe_result(shard, voltages_pu, is_violated, side, time_s)


def _create_live_case(
    shard: ShardEnvelopes, limits_w: np.ndarray, time_s: float, age_s: float
) -> Case:
    """A default commands no absorption."""
    load_w = shard.get_measured_load_w(time_s - age_s)
    unabsorbed_w = shard.compute_live_limits(time_s, time_s, includes_absorbing=False)[0]
    is_absorbing = ABSORBED_EFFECT * limits_w[0] > unabsorbed_w
    export_w = np.where(is_absorbing, limits_w[0], unabsorbed_w)
    ratios = shard.absorbed_var_per_w * is_absorbing
    limits_w = np.stack([export_w, limits_w[1]])
    return Case(limits_w, load_w, -LOAD_VAR_PER_W * load_w, 0.0, ratios, shard.has_curves)


def _iterate_planning_cases(
    shard: ShardEnvelopes, defaults_w: np.ndarray
) -> Iterator[tuple[int, int, Case]]:
    """Homes at their upper end have no load, except in one case of solar that covers its home."""

    def create_case(side: int, has_load: np.ndarray) -> Case:
        load_w = PLANNING_LOAD_W * has_load
        return Case(defaults_w, load_w, -LOAD_VAR_PER_W * load_w, side * SOURCE_TOLERANCE_PU)

    for side in (UPPER, LOWER):
        for corner in _list_corners(shard, side):
            yield side, corner, create_case(side, ~_find_exporting_homes(shard, corner))
    yield UPPER, ALL_PHASES, create_case(UPPER, np.ones(shard.grid.home_count, bool))


def _list_corners(shard: ShardEnvelopes, side: int) -> list[int]:
    has_three_phases = shard.grid.lv.resistance_pu.shape[1] == 3
    return [ALL_PHASES * (side == UPPER), *range(1, ALL_PHASES * has_three_phases)]


def _find_exporting_homes(shard: ShardEnvelopes, corner: int) -> np.ndarray:
    return corner >> find_home_phases(shard.grid).argmax(axis=1) & 1 > 0


def _evaluate_case(
    shard: ShardEnvelopes, case: Case, side: int, corner: int, time_s: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return the voltages, and those beyond both load alone and the active model's limit."""
    limit_pu = NORMAL_BAND_PU[side]
    if side == UPPER and time_s >= shard.activated_s:
        limit_pu = NEW_PLANNING["voltage_max_pu"]
    voltages_pu = _solve_corner(shard, case, corner, time_s)
    is_violated = ~(side * voltages_pu <= side * limit_pu)
    if is_violated.any():
        load_alone = case._replace(limits_w=NO_POWER_W, has_curves=False)
        load_alone_pu = _solve_corner(shard, load_alone, corner, time_s)
        is_outside = side * load_alone_pu > side * limit_pu
        is_excused = is_outside & (side * (voltages_pu - load_alone_pu) <= LOAD_ALONE_ALLOWANCE_PU)
        is_violated &= ~is_excused
    return voltages_pu, is_violated


def _solve_corner(shard: ShardEnvelopes, case: Case, corner: int, time_s: float) -> np.ndarray:
    grid = shard.grid
    fractions, is_connected = np.zeros(grid.home_count), find_home_phases(grid)
    for _ in range(MAX_CURVE_ITERATION_COUNT):
        voltages_pu = _solve_powers(shard, case, corner, time_s, fractions)
        if not case.has_curves:
            break
        home_pu = voltages_pu[len(grid.mv.parent) + locate_connections(grid.lv)]
        home_pu = home_pu.mean(axis=1, where=is_connected)
        errors = np.interp(home_pu, CURVE_VOLTAGES_PU, CURVE_FRACTIONS) - fractions
        if abs(errors).max() < CURVE_TOLERANCE:
            break
        fractions += CURVE_GAIN * errors
    return voltages_pu


def _solve_powers(
    shard: ShardEnvelopes, case: Case, corner: int, time_s: float, fractions: np.ndarray
) -> np.ndarray:
    """Each inverter exports `fractions` of its rating as var, which has priority over watts."""
    (export_w, import_w), homes = case.limits_w, shard.grid.homes
    rating_va = homes.solar_w + homes.battery_w
    upper_w = (export_w + case.load_w).clip(0, rating_va * np.sqrt(1 - fractions**2))
    lower_w = -np.minimum(import_w, homes.ev_charger_w + homes.battery_w)
    net_w = np.where(_find_exporting_homes(shard, corner), upper_w, lower_w) - case.load_w
    export_var = case.export_var + fractions * rating_va
    net_va = net_w + 1j * (export_var - case.absorbed_var_per_w * net_w.clip(0))
    return solve_voltages(shard.grid, shard.locate_cells(time_s), net_va, case.source_offset_pu)


def _describe_result(
    shard: ShardEnvelopes,
    voltages_pu: np.ndarray,
    is_violated: np.ndarray,
    side: int,
    time_s: float,
) -> tuple[bool, str]:
    count = int(is_violated.sum())
    worst_pu = side * (side * (voltages_pu[is_violated] if count else voltages_pu)).max()
    return (
        not count,
        f"{count} voltages, to {worst_pu:.4f} pu, in shard {shard.id} at {time_s:.7g} s",
    )
