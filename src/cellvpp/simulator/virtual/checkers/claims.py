"""A report claims only what homes confirmed or, in open loop, were sent."""

from collections.abc import Hashable, Iterator, Sequence

from cellvpp.audit.lost_dispatch import compute_sum_range_mw
from cellvpp.protocol.views import Report


def find_false_claims(
    report: Report,
    confirmed: Sequence[tuple[Hashable, int]],
    requested: Sequence[tuple[Hashable, int]] | None,
) -> Iterator[str]:
    """Compare `report` with each (sender, power_w) of its acknowledgements and setpoints.

    `requested` is None in closed loop, where `delivered_mw` includes the effect of older setpoints.
    """
    claims = [("confirmed_mw", report.confirmed_mw, "confirmed", confirmed)]
    if requested is not None:
        sent = [*confirmed, *requested]
        direct_mw = report.delivered_mw - (report.polled_mw or 0)
        claims.append(("delivered_mw", direct_mw, "confirmed or been sent", sent))
    for name, claim_mw, source, powers_w in claims:
        minimum_mw, maximum_mw = compute_sum_range_mw(powers_w)
        if claim_mw is None or not minimum_mw <= claim_mw <= maximum_mw:
            yield (
                f"{name} = {claim_mw}, but homes had {source} "
                f"{minimum_mw:.5f} to {maximum_mw:.5f} MW"
            )
