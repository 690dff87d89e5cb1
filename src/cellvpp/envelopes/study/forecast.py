"""The limits that a cluster would lease if its homes measured the loads of a forecast."""

from collections.abc import Iterator

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import Allocation, converge_limits, estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.model import Grid
from cellvpp.grid.profiles import Profiles
from cellvpp.numerics.arrays import EXPORT, UNKNOWN, Float32Array, Int32Array


def compute_caps_w(tiers: Tiers, load_w: Int32Array | int = UNKNOWN) -> Int32Array:
    """Return the contracts' caps at `load_w`. An unknown load counts at its bound."""
    bound_w = tiers.planning.compute_load_bound_w(1) + tiers.reserved_loads.largest_w
    return tiers.grid.compute_caps_w(np.where(load_w == UNKNOWN, bound_w, load_w))


class LoadForecast:
    """A home has the column with its name. Homes take shared profiles in turn."""

    def __init__(self, profiles: Profiles, grid: Grid) -> None:
        self._profiles, self._grid = profiles, grid
        self._names = np.strings.decode(grid.list_names("homes"))
        self._columns = profiles.find_columns(self._names.tolist())
        if profiles.is_shared:
            self._columns = np.arange(grid.home_count) % len(profiles.names)

    def list_notes(self, planning: Planning) -> list[str]:
        change, findings = planning.direct_change, Findings()
        notes = [
            f"assumed: load exceeds the forecast by at most {change.load_drift_kw:g} kW at each "
            f"home, plus {change.load_step_kw:g} kW on each feeder. A weak bus reserves only "
            "part of that; see minimum_headroom_fraction",
            "assumed: inverters exchange no reactive power, so their volt-var curves are disabled",
        ]
        profiles = self._profiles
        for name in self._names[self._columns < 0].tolist():
            findings.add("warning: no forecast, so it has its share of the load bound", name)
        for column in np.flatnonzero(np.isnan(profiles.power_w).any(axis=0)).tolist():
            findings.add(
                "warning: in a gap, it has its share of the load bound", profiles.titles[column]
            )
        for column in profiles.net_columns:
            statement = (
                "warning: solar power or an absent channel hides its load, so it has its share of "
                "the load bound, or its import if that is larger"
            )
            findings.add(statement, profiles.titles[column])
        return [*notes, *profiles.notes, *findings.format_lines(MAX_NAME_COUNT)]

    def get_load_w(self, row: int) -> Int32Array:
        """Return each home's load in one row of the forecast, or `UNKNOWN`."""
        power_w = np.append(self._profiles.power_w[row], np.nan)  # column -1 is no forecast
        power_w[list(self._profiles.net_columns)] = np.nan
        return np.asarray(np.nan_to_num(np.rint(power_w[self._columns]), nan=UNKNOWN), np.int32)

    def get_minimum_load_w(self, row: int) -> Float32Array:
        """Return the least that each home's load can be in one row, or NaN without a reading.

        That is a net meter's import, or the sum of the channels that have no gap.
        """
        metered_w = np.append(self._profiles.power_w[row], np.float32(np.nan))
        for column, partial_w in self._profiles.partial_sums_w:
            metered_w[column] = partial_w[row]
        return metered_w[self._columns]

    def estimate_load_w(self, row: int, tiers: Tiers) -> Int32Array:
        """Return `get_load_w`, with a meter's lower bound where that exceeds the home's reserve."""
        load_w, metered_w = self.get_load_w(row), self.get_minimum_load_w(row)
        is_above_share = metered_w > tiers.planned_load_w + tiers.reserved_loads.largest_w
        load_w[is_above_share] = np.rint(metered_w[is_above_share])
        return load_w

    def iterate_allocations(
        self, tiers: Tiers, defaults_w: Int32Array, request_w: Int32Array
    ) -> Iterator[tuple[float, Allocation, Int32Array]]:
        """Yield each row's time, limits and load, which depend on no other row."""
        for row, time_s in enumerate(self._profiles.times_s.tolist()):
            load_w = self.estimate_load_w(row, tiers)
            capped_w = np.minimum(request_w, compute_caps_w(tiers, load_w))
            capacity_w = capped_w.copy()
            capacity_w[EXPORT] += load_w.clip(0)
            state = estimate_state(tiers, Readings.from_load(tiers, load_w))
            demand = Demand(np.zeros_like(capped_w), capped_w)
            yield time_s, converge_limits(tiers, state, demand, defaults_w, capacity_w), load_w
