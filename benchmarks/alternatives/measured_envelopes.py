"""Rules for sizing export limits from readings, in a closed loop on dense matrices.

Run: python -m benchmarks.alternatives.measured_envelopes

Each rule runs on the five real feeders from 09:00 to 15:00. Its limits are then solved in AC with
the next minute's loads, and with whole phases lapsed after the homes' voltage response.
"""

from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid
from checks.reference.perfect_information import DenseNetwork
from checks.workloads.public_networks import DATA_DIRECTORY, FEEDER_PATHS

PLANNING = Planning(thermal_limits=False)
RATIO = PLANNING.reactive_ratio
SOURCE_STEP = 0.005
NONLINEAR_DROP = 0.02  # of squared voltage


class Rule(NamedTuple):
    has_credit: bool = True  # for the other phases' export, against the rise
    shares_margin: bool = True  # one change at a time
    step_kw: float = 12.0
    reactive_share: float = 0.0  # of each inverter's rating, absorbed


RULES = {
    "measured load": Rule(has_credit=False, shares_margin=False),
    "credit, all changes at once": Rule(shares_margin=False),
    "credit, one change at a time": Rule(),
    "the same with a 6 kW step": Rule(step_kw=6),
    "with 10% reactive power": Rule(reactive_share=0.1),
    "with 20% reactive power": Rule(reactive_share=0.2),
    "20% reactive power, no credit": Rule(False, False, reactive_share=0.2),
}


def allocate_fairly(rows, capacities, spans_kw):
    """Maximise the sum of log(limit) subject to rows @ limit <= capacities."""
    capacities = capacities.clip(1e-5)
    rows = (rows / capacities[:, None])[rows @ spans_kw > capacities]
    prices, limits_kw = np.ones(len(rows)), spans_kw
    for _ in range(150):
        limits_kw = np.minimum(spans_kw, 1 / (prices @ rows + 1e-12))
        prices *= (rows @ limits_kw) ** 1.5
    return limits_kw / (rows @ limits_kw).max(initial=1)


def compute_limits_kw(network, rule, load_kw, net_kw, inverter_kvar, spans_kw):
    per_kw, per_kvar = 2 * network.impedance_pu.real, 2 * network.impedance_pu.imag
    aligned, opposed, no_load = per_kw.clip(0), (-per_kw).clip(0), network.no_load_pu**2
    load_rise, load_drop = (
        (opposed - RATIO * per_kvar).clip(0),
        (aligned + RATIO * per_kvar).clip(0),
    )
    step_rise, step_drop = (rule.step_kw * each.max(axis=1) for each in (load_rise, load_drop))
    source = 2 * no_load * SOURCE_STEP
    rise = load_rise @ load_kw + per_kvar.clip(max=0) @ inverter_kvar
    if rule.has_credit:
        export_kva = net_kw + 1j * (inverter_kvar - RATIO * load_kw)
        rise = network.solve_voltages_pu(export_kva) ** 2 - no_load - aligned @ net_kw
    rise += np.maximum(step_rise, source) if rule.shares_margin else step_rise + source
    drop = load_drop @ load_kw + step_drop + source + NONLINEAR_DROP
    drop_room = (no_load - PLANNING.voltage_min_pu**2 - drop).clip(2e-4)
    drop_room += rule.shares_margin * np.minimum(aligned @ (net_kw + load_kw), step_drop)
    drop_room += per_kvar.clip(0) @ inverter_kvar
    rise_room = PLANNING.voltage_max_pu**2 - no_load - rise
    return allocate_fairly(np.vstack([aligned, opposed]), np.r_[rise_room, drop_room], spans_kw)


def solve_lapse_pu(network, is_leased, load_kw, net_kw, inverter_kvar):
    factor = np.ones(len(load_kw))
    for _ in range(60):
        active_kw = np.where(is_leased, np.minimum(net_kw, factor * net_kw), -load_kw)
        export_kva = active_kw + 1j * (is_leased * inverter_kvar - RATIO * load_kw)
        voltage_pu = network.solve_voltages_pu(export_kva)
        factor += 0.06 * (((1.098 - voltage_pu[network.home_nodes]) / 0.005).clip(0, 1) - factor)
    return voltage_pu


def iterate_minutes(rating_kw):
    """Yield the available solar power, the load, and the next minute's load."""
    path = DATA_DIRECTORY / "load-profiles" / "one-minute.csv"
    loads_kw = np.loadtxt(path, delimiter=",", skiprows=1)[:, 1 + np.arange(len(rating_kw)) % 60]
    for minute in range(540, 900, 5):
        sun = 0.82 * np.sin(np.pi * (minute / 60 - 6) / 12) ** 1.2
        yield rating_kw * sun, loads_kw[minute], loads_kw[minute + 1]


def run_rule(network, rating_kw, rule):
    """Return the curtailed share, the highest voltage, and the range with lapsed phases."""
    limits_kw, totals_kw, stepped_pu, lapsed_pu = 0 * rating_kw, np.zeros(2), [], []
    for index, (solar_kw, load_kw, next_kw) in enumerate(iterate_minutes(rating_kw)):
        kvar = -np.minimum(rule.reactive_share * rating_kw, np.sqrt(rating_kw**2 - solar_kw**2))
        surplus_kw = solar_kw - load_kw
        for _ in range(3):
            net_kw = np.minimum(surplus_kw, limits_kw)
            limits_kw = compute_limits_kw(network, rule, load_kw, net_kw, kvar, surplus_kw.clip(0))
        net_kw = np.minimum(surplus_kw, limits_kw)
        totals_kw += (surplus_kw - net_kw).sum(), solar_kw.sum()
        next_kva = np.minimum(solar_kw - next_kw, limits_kw) + 1j * (kvar - RATIO * next_kw)
        stepped_pu.append(network.solve_voltages_pu(next_kva))
        for bits in range(1, 7) if index % 6 == 0 else ():
            lapsed_pu.append(
                solve_lapse_pu(network, bits >> network.phase & 1, load_kw, net_kw, kvar)
            )
    return totals_kw[0] / totals_kw[1], np.max(stepped_pu), np.min(lapsed_pu), np.max(lapsed_pu)


def run_feeder(path):
    spec = GridSpec(seed=1, network=str(path), solar_penetration=0.8)
    grid = import_cluster_grid(path, spec, PLANNING).source.grid
    network, rating_kw = DenseNetwork(grid), grid.homes.solar_w / 1000
    best_kw, available_kw = np.sum(
        [
            (
                network.compute_best_output_kw(solar_kw, load_kw * complex(1, RATIO), PLANNING),
                solar_kw.sum(),
            )
            for solar_kw, load_kw, _ in iterate_minutes(rating_kw)
        ],
        axis=0,
    )
    return 1 - best_kw / available_kw, [
        run_rule(network, rating_kw, rule) for rule in RULES.values()
    ]


def main():
    with ProcessPoolExecutor(len(FEEDER_PATHS)) as pool:
        optima, results = zip(*pool.map(run_feeder, FEEDER_PATHS.values()), strict=True)
    print(f"| rule | {' | '.join(FEEDER_PATHS)} | highest pu | phases lapsed, pu |")
    print(f"| perfect information | {' | '.join(f'{share:.0%}' for share in optima)} | | |")
    for name, (shares, high_pu, *lapsed_pu) in zip(
        RULES, np.transpose(results, (1, 2, 0)), strict=True
    ):
        print(
            f"| {name} | {' | '.join(f'{share:.0%}' for share in shares)} | {high_pu.max():.3f} "
            f"| {np.min(lapsed_pu):.3f} to {np.max(lapsed_pu):.3f} |"
        )


if __name__ == "__main__":
    main()
