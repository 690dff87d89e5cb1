"""The limits that a cluster would lease if its homes measured the loads of a forecast."""

from collections.abc import Iterator

import numpy as np

from cellvpp.arrays import UNKNOWN
from cellvpp.envelopes.measured.offline import MeasuredHierarchy
from cellvpp.envelopes.measured.readings import Readings
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.grid.importers.network import Findings
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.model import Grid
from cellvpp.grid.profiles import Profiles
from cellvpp.model.build.assembly import build_models
from cellvpp.study.refinement import StudyAllocation


class LoadForecast:
    """A home has the column with its name. If no column names a home, all take columns in turn."""

    def __init__(self, profiles: Profiles, grid: Grid) -> None:
        self._profiles, self._grid = profiles, grid
        self._names = np.strings.decode(grid.list_names("homes"))
        self._columns = profiles.find_columns(self._names.tolist())
        self._is_shared = self._columns.max() < 0
        if self._is_shared:
            self._columns = np.arange(grid.home_count) % len(profiles.names)

    def list_notes(self, planning: Planning) -> list[str]:
        change, findings = planning.direct_change, Findings()
        notes = [
            f"assumed: load exceeds the forecast by at most {change.load_drift_kw:g} kW at each "
            f"home, plus {change.load_step_kw:g} kW on each feeder"
        ]
        if self._is_shared:
            return [
                *notes,
                "warning: no column names a connection point; they are assigned in turn",
            ]
        for name in self._names[self._columns < 0].tolist():
            findings.add("warning: no forecast, so it has its share of the load bound", name)
        for column in np.setdiff1d(np.arange(len(self._profiles.names)), self._columns):
            findings.add(
                "warning: a column names no connection point", self._profiles.names[column]
            )
        return notes + findings.format_lines(MAX_NAME_COUNT)

    def iterate_allocations(
        self, planning: Planning, demand: Demand
    ) -> Iterator[tuple[float, StudyAllocation]]:
        """Yield each row's time and limits, which depend on no other row."""
        profiles, models = self._profiles, build_models(self._grid, planning)
        for time_s, power_w in zip(profiles.times_s.tolist(), profiles.power_w, strict=True):
            load_w = np.rint(power_w).astype(np.int32)[self._columns]
            load_w[self._columns < 0] = UNKNOWN
            hierarchy = MeasuredHierarchy(models, planning)
            limits_w, grants = hierarchy.allocate_limits(Readings(load_w), demand)
            yield (
                time_s,
                StudyAllocation(hierarchy.feeders.model, hierarchy.cells.model, limits_w, grants),
            )
