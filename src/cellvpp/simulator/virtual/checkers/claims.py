"""A report claims only what homes confirmed, or were sent as block terms or in open loop."""

from collections.abc import Hashable, Iterator, Sequence

import numpy as np

from cellvpp.audit.lost_dispatch import compute_sum_range_mw
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, Envelopes
from cellvpp.protocol.views import Report
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet


class SentTerms:
    """The largest change that each block term can make, from the time that a head has sent it."""

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        # By home id and signed change, the time until which a report may count it.
        self._ends_s: dict[tuple[int, int], float] = {}
        cluster.network.add_observer(Envelopes, self._record_terms)

    def list_powers_w(self, time_s: float) -> list[tuple[Hashable, int]]:
        return [key for key, end_s in self._ends_s.items() if time_s <= end_s]

    def _record_terms(self, packet: Packet) -> None:
        frame, fleet = packet.message, self._cluster.fleet.machine
        for names in BLOCK_FIELDS:
            _, end_ms, export_w, import_w, battery_w = (getattr(frame, name) for name in names)
            if end_ms is None:
                continue
            simulation, timing = fleet.simulations[frame.shard], fleet.index.timing
            homes = simulation.gateways.scopes[frame.gateway].home_indices
            devices, home_ids = simulation.grid.homes, simulation.grid.ids.homes.select_ids(homes)
            # A limit can take a home from full power in its direction to that in the other.
            swing_w = (devices.solar_w + 2 * devices.battery_w + devices.ev_charger_w)[homes]
            # A report is for its interval's end, by when a home may have fetched a larger term.
            # A term that also ends a battery's charging can exceed its rating.
            sent_w = np.int64(0) if battery_w is None else battery_w.astype(np.int64)
            rating_w = devices.battery_w[homes]
            signed_w = np.clip(abs(sent_w) + 1, rating_w, 2 * rating_w) * np.sign(sent_w)
            # Homes follow an end within two settle times, and the drift of their clocks.
            ends_s = frame.token.time_s + end_ms / 1000 / (1 - timing.margins.clock_drift)
            ends_s += 2 * timing.margins.settle_s
            for term_w, change_w in (
                (export_w, -swing_w),
                (import_w, swing_w),
                (battery_w, signed_w),
            ):
                for home in np.flatnonzero(term_w != UNKNOWN) if term_w is not None else ():
                    key = int(home_ids[home]), int(change_w[home])
                    self._ends_s[key] = max(self._ends_s.get(key, 0), ends_s[home])


def find_false_claims(
    report: Report,
    confirmed: Sequence[tuple[Hashable, int]],
    requested: Sequence[tuple[Hashable, int]] | None,
    polled: Sequence[tuple[Hashable, int]],
) -> Iterator[str]:
    """Compare `report` with each (sender, power_w) of its acknowledgements and setpoints.

    `requested` is None in closed loop, where `delivered_mw` includes the effect of older setpoints.
    `polled` is from `SentTerms`. The caller bounds `rebound_mw`, which no frame shows.
    """
    claims = [
        ("confirmed_mw", report.confirmed_mw, "confirmed", confirmed),
        ("polled_mw", report.polled_mw, "block terms for", polled),
    ]
    if requested is not None:
        sent = [*confirmed, *requested]
        direct_mw = report.delivered_mw - (report.polled_mw or 0) - (report.rebound_mw or 0)
        claims.append(("delivered_mw", direct_mw, "confirmed or been sent", sent))
    for name, claim_mw, source, powers_w in claims:
        minimum_mw, maximum_mw = compute_sum_range_mw(powers_w)
        if claim_mw is None or not minimum_mw <= claim_mw <= maximum_mw:
            yield (
                f"{name} = {claim_mw}, but homes had {source} "
                f"{minimum_mw:.5f} to {maximum_mw:.5f} MW"
            )
