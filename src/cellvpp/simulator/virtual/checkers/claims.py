"""In the ideal field, a report claims only what homes confirmed or were sent."""

from collections.abc import Hashable, Iterator, Sequence

from cellvpp.audit.lost_dispatch import compute_sum_range_mw
from cellvpp.protocol.views import Report


def find_false_claims(
    report: Report,
    confirmed: Sequence[tuple[Hashable, int]],
    requested: Sequence[tuple[Hashable, int]],
) -> Iterator[str]:
    """Compare `report` with each (sender, power_w) of its acknowledgements and setpoints."""
    for name, claim_mw, source, powers_w in (
        ("confirmed_mw", report.confirmed_mw, "confirmed", confirmed),
        ("delivered_mw", report.delivered_mw, "confirmed or been sent", [*confirmed, *requested]),
    ):
        minimum_mw, maximum_mw = compute_sum_range_mw(powers_w)
        if claim_mw is None or not minimum_mw <= claim_mw <= maximum_mw:
            yield (
                f"{name} = {claim_mw}, but homes had {source} "
                f"{minimum_mw:.5f} to {maximum_mw:.5f} MW"
            )
