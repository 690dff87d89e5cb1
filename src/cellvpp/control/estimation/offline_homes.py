"""The homes of an unreachable shard that its renewals do not reach, counted from its gateways.

The *initial* ones had no lease in the last offers, which state their lapses. Those that go offline
later form *cohorts*, each with the expiry of the last round that reached it. Counts do not say
which homes return, so the newest cohort is taken to return first.
"""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import Final, NamedTuple

MAX_COHORT_COUNT: Final = 3  # each is a holder for every cell of the shard


class Cohort(NamedTuple):
    home_count: int
    earliest_expiry_s: float  # the bounds on the base expiry of its leases
    latest_expiry_s: float


@dataclass
class OfflineHomes:
    home_count: int  # of the shard
    initial_count: int
    returned_count: int = 0  # of the initial homes
    cohorts: list[Cohort] = field(default_factory=list)  # oldest first

    @property
    def returned_fraction(self) -> float:
        return self.returned_count / max(self.initial_count, 1)

    def list_cohort_fractions(self) -> list[float]:
        """Return each cohort's part of the homes that have held a lease since the last offers."""
        leased_count = self.home_count - self.initial_count + self.returned_count
        return [cohort.home_count / leased_count for cohort in self.cohorts]

    def record_counts(
        self, online_count: int, leased_count: int, earliest_s: float, latest_s: float
    ) -> None:
        """The expiries are those of newly offline homes. A home returns once it has a lease."""
        known_count = self.initial_count - self.returned_count
        known_count += sum(cohort.home_count for cohort in self.cohorts)
        if (new_count := self.home_count - online_count - known_count) > 0:
            self.cohorts.append(Cohort(new_count, earliest_s, latest_s))
            if len(self.cohorts) > MAX_COHORT_COUNT:
                self._merge_closest_cohorts()
        returned_count = max(known_count - (self.home_count - leased_count), 0)
        while self.cohorts and returned_count:
            count, *expiries_s = self.cohorts.pop()
            if count > returned_count:
                self.cohorts.append(Cohort(count - returned_count, *expiries_s))
            returned_count = max(returned_count - count, 0)
        self.returned_count += returned_count

    def _merge_closest_cohorts(self) -> None:
        """Merge the two neighbours whose bounds widen by the fewest home-seconds."""
        errors = [
            (older.home_count + newer.home_count)
            * abs(newer.earliest_expiry_s - older.earliest_expiry_s)
            for older, newer in pairwise(self.cohorts)
        ]
        index = errors.index(min(errors))
        counts, earliest_s, latest_s = zip(*self.cohorts[index : index + 2], strict=True)
        self.cohorts[index : index + 2] = [Cohort(sum(counts), min(earliest_s), max(latest_s))]
