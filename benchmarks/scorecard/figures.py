"""A measured figure with its goal."""

import math
from typing import NamedTuple


class Figure(NamedTuple):
    label: str
    value: float | None
    unit: str = ""
    minimum: float = -math.inf
    maximum: float = math.inf

    @property
    def verdict(self) -> str:
        """A goal without a measurement is missed. A figure without a goal has no verdict."""
        if (self.minimum, self.maximum) == (-math.inf, math.inf):
            return ""
        is_met = self.value is not None and self.minimum <= self.value <= self.maximum
        return "met" if is_met else "MISSED"

    def format_cells(self) -> list[str]:
        bounds = {"at least": self.minimum, "at most": self.maximum}
        goal = ", ".join(
            f"{name} {self._format_value(bound)}"
            for name, bound in bounds.items()
            if math.isfinite(bound)
        )
        return [self.label, self._format_value(self.value), goal, self.verdict]

    def _format_value(self, value: float | None) -> str:
        if value is None:
            return "n/a"
        number = f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 5):.3g}"
        return f"{number}{'' if self.unit in ('', '%') else ' '}{self.unit}"


def compute_percentage(part: float, total: float) -> float:
    return 100 * part / total if total else math.nan


def count_violations(runs) -> Figure:
    summaries = [run.summary for run in runs]
    count = sum(sum(each["violations"].values()) + len(each["failures"]) for each in summaries)
    return Figure("audit violations and failures", count, maximum=0)
