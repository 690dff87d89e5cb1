"""Compares `/v1/capacity?horizon_s=` with simulated holds of 90% and 110% of it, in virtual time.

The estimate is within 10% if the first hold lasts and the second does not. After the first,
`recovery_mwh` is compared with the energy that the batteries of an undispatched twin have more.
"""

import argparse
from itertools import product
from multiprocessing import get_context

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity, Report
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import create_cluster

FACTORS = (0, 0.9, 1.1, -0.9, -1.1)  # the twin, up and down
POST_PERIOD_S = 10

cluster: VirtualCluster  # each hold runs in a forked copy


def hold_capacity(horizon_s: int, factor: float) -> tuple[int, float, float]:
    """Return for how long the hold lasted, the reported recovery energy and the stored energy."""
    capacity = cluster.send_request(GetCapacity(horizon_s), Capacity)
    assert isinstance(capacity, Capacity)
    target_mw, held_s = factor * (capacity.up_mw if factor > 0 else capacity.down_mw), 0
    while held_s < horizon_s:
        report = cluster.post_target(target_mw)
        assert isinstance(report, Report)
        if report.shortfall_mw > 0.01 * abs(target_mw):
            break
        cluster.run_for(POST_PERIOD_S)
        held_s += POST_PERIOD_S
    shards = cluster.fleet.machine.simulations.values()
    stored_wh = sum(shard.homes.equipment.batteries.energy_wh.sum() for shard in shards)
    return held_s, report.recovery_mwh or 0, stored_wh / 1e6


def main() -> None:
    global cluster
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--hours",
        nargs="+",
        type=float,
        default=[3, 8, 12, 16, 19, 27, 32, 36, 40, 43],
        help="since the cluster's start at midnight, in increasing order",
    )
    parser.add_argument("--horizons-s", nargs="+", type=int, default=[300, 1800, 7200])
    parser.add_argument("--homes", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    grid, duration_s = GridSpec(homes=options.homes), 3600 * (options.hours[-1] + 2)
    cluster = create_cluster(
        Scenario(seed=options.seed, grid=grid, start_time="00:00", duration_s=duration_s)
    )
    cluster.wait_until_ready()
    cluster.start_scenario()
    print(
        "| hour | horizon, s | direction | 90% lasted, s | 110% lasted, s | recovery, MWh | twin |"
    )
    print(f"|{' --- |' * 7}")
    for hour, horizon_s in product(options.hours, options.horizons_s):
        cluster.loop.run_until(cluster.origin_s + 3600 * hour)
        with get_context("fork").Pool(options.processes, maxtasksperchild=1) as pool:
            twin, *holds = pool.starmap(hold_capacity, product([horizon_s], FACTORS), 1)
        for name, low, high in zip(("up", "down"), holds[::2], holds[1::2], strict=True):
            print(
                f"| {hour:g} | {horizon_s} | {name} | {low[0]} | {high[0]} "
                f"| {low[1]:.3f} | {twin[2] - low[2]:.3f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
