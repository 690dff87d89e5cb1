"""Checks P2 at every change: held envelopes <= published headroom <= true rating.

The published headroom covers every live grant, so it cannot fall faster than they do. Held
envelopes must therefore also fit the headroom that was computed for a round that is still live.
That figure's claim of old defaults counts only as far as homes without a lease hold them.
"""

from collections.abc import Iterator, Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.audit.model_versions import ShardVersions
from cellvpp.audit.records import FeederRatings
from cellvpp.audit.run_records import DerateDelay, Finding, RunRecords
from cellvpp.audit.substations import find_substation_violations
from cellvpp.numerics.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.timing import Timing

Step = tuple[float, NDArray[Any] | int]
Publication = tuple[float, HeadroomRecord]

_ROUNDING_S: Final = 1e-3  # between a derate's time in the fleet's record and at its post


class StepFunction:
    """A value that changes at given times. The first value has no start."""

    def __init__(self, steps: Sequence[Step]) -> None:
        self.change_times_s = np.array([time_s for time_s, _ in steps[1:]], np.float64)
        self._values = np.array([value for _, value in steps], np.float64)

    def get_values(self, start_s: float, end_s: float) -> Float64Array:
        """Return every value that holds at some time from `start_s` to `end_s`."""
        first, last = self.change_times_s.searchsorted((start_s, end_s), side="right")
        return self._values[first : last + 1]


def compute_pending_time_s(timing: Timing) -> float:
    """Return how long a derate may be pending: the round in progress, and then its leases."""
    margins = timing.margins
    grant_s = timing.slow_grant_lease_s if timing.polled else timing.longest_grant_lease_s
    return timing.renewal_s + grant_s * margins.rate_ratio + margins.settle_s


def find_headroom_violations(records: RunRecords) -> Iterator[Finding]:
    publications = sorted(records.headroom, key=lambda item: item[0])
    for shard in records.topology.shards:
        versions = ShardVersions(records, shard)
        keys = {(version, int(ids[0])) for version, ids in versions.feeder_ids.items()}
        history: list[Publication] = []
        for time_s, record in publications:
            # Every replica records a round, and a paused one can do so after a newer round.
            is_newer = not history or record.lease_id > history[-1][1].lease_id
            if (record.model_version, record.first_feeder) in keys and is_newer:
                history.append((time_s, record))
        yield from _check_shard(records, versions, history)
        yield from find_substation_violations(versions, history, records.origin_s)


def _find_pending_start_s(delays: Sequence[DerateDelay], start_s: float) -> float:
    """Move `start_s` back to before each derate that was still unconfirmed at that time."""
    unconfirmed = (delay for delay in delays if start_s < delay.confirmed_s)
    return min([start_s, *(delay.posted_s - _ROUNDING_S for delay in unconfirmed)])


def _list_charge_times_s(history: list[Publication], pending_s: float) -> list[float]:
    """Return the time up to which each publication has dropped expired grants.

    A new head counts inherited grants for a full lease (rule 9), so that time stands still for it.
    """
    times_s: list[float] = []
    takeovers_s: dict[int, float] = {}
    for time_s, record in history:
        takeover_s = takeovers_s.setdefault(record.lease_id.epoch, time_s)
        has_inherited = len(takeovers_s) > 1 and time_s < takeover_s + pending_s
        times_s.append(times_s[-1] if has_inherited else time_s)
    return times_s


def _trace_version_headroom(
    versions: ShardVersions, history: list[Publication], version: int, ratings: FeederRatings
) -> StepFunction:
    """Return the headroom published in `version`, or its defaults if there was no round."""
    steps = [(time_s, item.headroom_w) for time_s, item in history if item.model_version == version]
    return StepFunction(
        [
            (time_s, versions.expand_values(version, sums_w))
            for time_s, sums_w in steps or [(-np.inf, ratings.default_w)]
        ]
    )


def _expand_part(versions: ShardVersions, version: int, part_w: Int64Array | None) -> NDArray[Any]:
    """Return zeros for a record that has no such part."""
    if part_w is None:
        return np.zeros((2, len(versions.all_feeder_ids)))
    return versions.expand_values(version, part_w)


def _check_shard(
    records: RunRecords, versions: ShardVersions, history: list[Publication]
) -> Iterator[Finding]:
    """A cell may change feeder, so homes in another model version may use that one's headroom."""
    if not versions.ratings:
        return  # `find_missing_records` fails the run
    expand, feeder_ids = versions.expand_values, versions.all_feeder_ids
    publications = [
        (time_s, expand(record.model_version, record.headroom_w)) for time_s, record in history
    ]
    _, first_version, first_ratings = versions.ratings[0]
    defaults: Step = (-np.inf, expand(first_version, first_ratings.default_w))
    held_steps = (
        (time_s, expand(version, record.held_w)) for time_s, version, record in versions.held
    )
    held = StepFunction([defaults, *held_steps])
    published = StepFunction([defaults, *publications])
    computed_steps = (
        (time_s, expand(record.model_version, record.get_computed_w()))
        for time_s, record in history
    )
    computed = StepFunction([defaults, *computed_steps])
    zeros: Step = (-np.inf, _expand_part(versions, first_version, None))
    claimed_steps = (
        (time_s, _expand_part(versions, record.model_version, record.old_default_w))
        for time_s, record in history
    )
    claimed = StepFunction([zeros, *claimed_steps])
    unleased_steps = (
        (time_s, _expand_part(versions, version, record.unleased_w))
        for time_s, version, record in versions.held
    )
    unleased = StepFunction([defaults, *unleased_steps])
    rating = StepFunction(
        [
            (
                records.origin_s + record.time_s,
                expand(
                    version, np.maximum(record.rating_w * record.rating_factor, record.default_w)
                ),
            )
            for _, version, record in versions.ratings
        ]
    )
    initial = -np.inf, first_version
    held_version = StepFunction([initial, *(item[:2] for item in versions.held)])
    published_version = StepFunction(
        [initial, *((time_s, record.model_version) for time_s, record in history)]
    )
    by_version = {
        version: _trace_version_headroom(versions, history, version, record)
        for _, version, record in reversed(versions.ratings)
    }
    error_s, pending_s = records.clock_error_s, compute_pending_time_s(records.binding_timing)
    delays = [delay for delay in records.derate_delays if delay.feeder in feeder_ids]

    def get_rating_w(charged_s: float, time_s: float) -> Any:
        start_s = _find_pending_start_s(delays, charged_s - pending_s)
        return rating.get_values(start_s, time_s + error_s).max(axis=0)

    def has_one_version(time_s: float, duration_s: float = 0.0) -> bool:
        window = time_s - duration_s - error_s, time_s + error_s
        return len({*held_version.get_values(*window), *published_version.get_values(*window)}) == 1

    def compare(claim: str, time_s: float, value_w: Any, limit_w: Any) -> Iterator[Finding]:
        return _compare_sums(claim, time_s - records.origin_s, feeder_ids, value_w, limit_w)

    charge_times_s = _list_charge_times_s(history, compute_pending_time_s(records.timing))
    for (time_s, headroom_w), charged_s in zip(publications, charge_times_s, strict=True):
        rating_w = get_rating_w(charged_s, time_s)
        if has_one_version(time_s):
            yield from compare("headroom exceeds the rating", time_s, headroom_w, rating_w)

    check_times_s = np.concatenate(
        [
            held.change_times_s,
            published.change_times_s + error_s,
            [
                time_s + pending_s + error_s
                for time_s, record in history
                if record.has_excess or record.old_default_w is not None
            ],
            rating.change_times_s + pending_s,
            [delay.confirmed_s + pending_s for delay in delays],
        ]
    )
    end_s = records.origin_s + records.duration_s
    # Each check is just after its change, so that rounding cannot put it before.
    for time_s in np.nextafter(np.unique(check_times_s[check_times_s <= end_s]), np.inf):
        held_w = held.get_values(time_s, time_s)[0]
        headroom_w = published.get_values(time_s - error_s, time_s + error_s).max(axis=0)
        if has_one_version(time_s, pending_s):
            window = time_s - pending_s - error_s, time_s + error_s
            unheld_w = claimed.get_values(*window) - unleased.get_values(time_s, time_s)[0]
            live_w = computed.get_values(*window) - unheld_w.clip(0)
            headroom_w = np.minimum(headroom_w, live_w.max(axis=0))
        elif not has_one_version(time_s):
            for version in held_version.get_values(time_s - error_s, time_s + error_s):
                own_w = by_version[version].get_values(time_s - error_s, time_s + error_s)
                headroom_w = np.maximum(headroom_w, own_w.max(axis=0))
        yield from compare("held envelopes exceed the headroom", time_s, held_w, headroom_w)
        rating_w = get_rating_w(time_s, time_s)
        yield from compare("held envelopes exceed the rating", time_s, held_w, rating_w)


def _compare_sums(
    claim: str, at_s: float, feeder_ids: Int32Array, value_w: Float64Array, limit_w: Float64Array
) -> Iterator[Finding]:
    """Count the feeders whose `value_w` exceeds `limit_w`, and describe the worst."""
    excess_w = value_w - np.ceil(limit_w)
    if excess_w.max() > 0:
        direction, feeder = np.unravel_index(excess_w.argmax(), excess_w.shape)
        yield Finding(
            "headroom",
            f"at {at_s:.2f} s, feeder {feeder_ids[feeder]}: "
            f"{('export', 'import')[direction]} {claim}, "
            f"{value_w[direction, feeder] / 1000:,.3f} kW > "
            f"{limit_w[direction, feeder] / 1000:,.3f} kW",
            int((excess_w > 0).any(axis=0).sum()),
        )
