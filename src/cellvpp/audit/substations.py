"""Checks that a substation's feeders together keep to its forward and its reverse rating."""

from collections.abc import Iterator

import numpy as np

from cellvpp.audit.model_versions import ShardVersions
from cellvpp.audit.records import SubstationRating
from cellvpp.audit.run_records import Finding
from cellvpp.grid.model import Grid
from cellvpp.grid.names import get_stored_name
from cellvpp.grid.substations import find_outlets
from cellvpp.protocol.records import HeadroomRecord


def list_substation_ratings(grid: Grid) -> list[SubstationRating]:
    (feeders, outlets), (derating, busbars, supplies) = find_outlets(grid), grid.substations
    ratings = []
    for bus in np.flatnonzero(np.isin(busbars, supplies[outlets])).tolist():
        import_w = float(grid.mv.rating_va[bus]) * grid.mv.resistance_pu.shape[1]
        rating = SubstationRating(
            name=get_stored_name(grid.names.mv_branches, bus) or f"{busbars[bus]:g}",
            feeders=feeders[supplies[outlets] == busbars[bus]].tolist(),
            export_w=import_w * (1 - float(derating[bus : bus + 1].sum())),
            import_w=import_w,
        )
        ratings.append(rating)
    return ratings


def find_substation_violations(
    versions: ShardVersions, history: list[tuple[float, HeadroomRecord]], origin_s: float
) -> Iterator[Finding]:
    """Check the live grants of each round in `history`, and each change of the held envelopes."""
    ratings = {version: record.substations for _, version, record in versions.ratings}
    sums = [
        (time_s, item.model_version, "live grants", item.headroom_w) for time_s, item in history
    ]
    sums += [
        (time_s, version, "held envelopes", item.held_w) for time_s, version, item in versions.held
    ]
    for time_s, version, claim, by_feeder_w in sums:
        for rating in ratings.get(version, ()):
            totals_w = by_feeder_w[:, rating.feeders].sum(axis=1)
            limits_w = {"export": rating.export_w, "import": rating.import_w}
            for total_w, (direction, limit_w) in zip(totals_w, limits_w.items(), strict=True):
                if total_w > np.ceil(limit_w):
                    yield Finding(
                        "headroom",
                        f"at {time_s - origin_s:.2f} s, substation {rating.name}: {direction} "
                        f"{claim} exceed the rating, "
                        f"{total_w / 1000:,.3f} kW > {limit_w / 1000:,.3f} kW",
                        1,
                    )
