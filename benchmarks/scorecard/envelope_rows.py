"""What envelopes withhold from customers, and the voltage excursions that they allow."""

import math
import tomllib
from functools import partial

import numpy as np

from benchmarks.scorecard.figures import Figure, compute_percentage
from benchmarks.scorecard.runner import Runner, locate_data
from cellvpp.grid.spec import PRESETS
from cellvpp.simulator.scenario import find_scenario_file
from checks.workloads.public_networks import FEEDER_PATHS

TOWN_HOME_COUNT, RUVELA_HOME_COUNT = PRESETS["town"].homes, PRESETS["ruvela"].homes
REALISTIC = {"model": "realistic"}
CURVES = {"volt_var": True, "volt_watt": True}
ONE_POLLED_HOME = {"polled_fraction": 0.003}  # selects home 11, and no other of the first 180
SETTLED_S = {"direct": 90, "polled": 900}  # after the first dispatch; the latter is three polls
STEP_RESPONSE_S = 20  # after a step of the target, before intervals count
LIVE_CORE_COUNT = 16


def load_bundled_table(name):
    return tomllib.loads(find_scenario_file(name).read_text())


def sum_energy_wh(runs, key):
    return sum(sum(run.probe[key]) for run in runs)


def compute_curtailed_percentage(runs):
    keys = "solar_wh", "solar_available_wh"
    return 100 - compute_percentage(*(sum_energy_wh(runs, key) for key in keys))


def compute_charged_percentage(runs):
    keys = "ev_delivered_wh", "ev_requested_wh"
    return compute_percentage(*(sum_energy_wh(runs, key) for key in keys))


def compute_optimal_percentage(runs):
    """Return what perfect information curtails."""
    available_kw, optimal_kw = np.vstack([run.probe["optimum_samples_kw"] for run in runs]).sum(0)
    return 100 - compute_percentage(optimal_kw, available_kw)


def list_excursion_figures(runs, has_goals=True):
    def collect_values(key):
        return [run.probe[key] for run in runs]

    count, cell_hours = sum(collect_values("excursion_count")), sum(collect_values("cell_hours"))
    label = f"excursions that devices deepen, per 20 cell-hours ({count} in {cell_hours:.1f})"
    figures = [Figure(label, 20 * count / cell_hours, maximum=1)]
    if count:
        longest_s = max(collect_values("longest_excursion_s"))
        limit_s = math.inf if any(map(any, collect_values("is_polled"))) else 30
        figures += [
            Figure("the longest", longest_s, "s", maximum=limit_s),
            Figure("the deepest", max(collect_values("deepest_excursion_pu")), "pu"),
            Figure("10-minute means outside", sum(collect_values("outside_mean_count")), maximum=0),
        ]
    return figures if has_goals else [figure._replace(maximum=math.inf) for figure in figures]


def start_settled(runner, name, table, window_s, *options):
    """Start a run without node faults, whose energy counts for `window_s` once it has settled."""
    from_s = SETTLED_S["polled" if "polled_fraction" in table["field"] else "direct"]
    table = table | {"duration_s": from_s + window_s}
    return runner.start_virtual(name, table, "--from-s", from_s, "--one-shard", *options)


def list_town_grids(runner):
    grid = runner.create_grid(TOWN_HOME_COUNT, phases=3)
    return {"town": grid, "uneven": grid | {"size_skew": 1.0}}


def measure_noon(field, maximum, runner: Runner):
    window_s = 1800 if runner.is_full else 150
    runs = {
        name: start_settled(runner, name, {"grid": grid, "field": REALISTIC | field}, window_s)
        for name, grid in list_town_grids(runner).items()
    }
    for name, run in runs.items():
        percentage = compute_curtailed_percentage([run.result()])
        yield Figure(f"solar curtailed, {name}", percentage, "%", maximum=maximum)
    yield from list_excursion_figures([run.result() for run in runs.values()])


def create_evening_desk(grid, at_s):
    return {
        "targets": [{"at_s": at_s, "export_change_mw": 800 * grid["homes"] / RUVELA_HOME_COUNT}]
    }


def score_evening_target(name, run, at_s):
    scores = [row["on_target"] for row in run.intervals if row["at_s"] >= at_s + STEP_RESPONSE_S]
    label = f"+800 MW per 3 million homes on target, {name}"
    return Figure(label, 100 * np.mean(scores), "%", minimum=95)


def measure_evening(runner: Runner):
    window_s, at_s, runs = 1800 if runner.is_full else 120, SETTLED_S["direct"], {}
    for name, grid in list_town_grids(runner).items():
        table = {"start_time": "19:00", "grid": grid, "field": REALISTIC}
        dispatched = table | {"desk": create_evening_desk(grid, at_s)}
        runs[name] = (
            start_settled(runner, name, table, window_s),
            start_settled(runner, f"{name}-target", dispatched, min(window_s, 600)),
        )
    for name, (calm_run, target_run) in runs.items():
        percentage = compute_charged_percentage([calm_run.result()])
        yield Figure(f"EV power served, {name}", percentage, "%", minimum=70)
        yield score_evening_target(name, target_run.result(), at_s)
    yield from list_excursion_figures([run.result() for run in runner.runs])


def measure_live_ruvela(runner: Runner):
    """The noon and evening rows on real processes, with a killed head."""
    runner.require_full()
    kill = {"kind": "kill_node", "node": "cell_head", "at_s": 120.003, "duration_s": 14}
    at_s, base, runs = 200, {"field": REALISTIC, "events": [kill]}, {}
    for size_skew in (0.5, 1.0):
        grid = runner.create_grid(RUVELA_HOME_COUNT, phases=3, size_skew=size_skew)
        noon = base | {"grid": grid, "duration_s": at_s}
        desk = create_evening_desk(grid, at_s)
        evening = noon | {"start_time": "19:00", "duration_s": at_s + 80, "desk": desk}
        runs[size_skew] = [
            runner.start_command(f"{name}-{size_skew}", table, LIVE_CORE_COUNT)
            for name, table in (("noon", noon), ("evening", evening))
        ]
    for size_skew, futures in runs.items():
        noon_run, evening_run = (future.result() for future in futures)
        noon_totals, evening_totals = (
            [row["devices"] for row in run.intervals if SETTLED_S["direct"] <= row["at_s"] < at_s]
            for run in (noon_run, evening_run)
        )
        name = f"size_skew = {size_skew}"
        solar_w = [(each["solar_w"], each["solar_available_w"]) for each in noon_totals if each]
        curtailed = 100 - compute_percentage(*np.sum(solar_w, axis=0))
        yield Figure(f"solar curtailed, {name}", curtailed, "%", maximum=28)
        first, *_, last = filter(None, evening_totals)  # whose EV energy 0.3.0 lacks
        keys = "ev_delivered_wh", "ev_requested_wh"
        charged = compute_percentage(*(last.get(key, 0) - first.get(key, 0) for key in keys))
        yield Figure(f"EV power served, {name}", charged, "%", minimum=70)
        yield score_evening_target(name, evening_run, at_s)


def create_load_profiles():
    path = locate_data("load-profiles/one-minute.csv")
    return {"path": path, "unit": "kW", "assign_in_turn": True}


def create_feeder_table(name, field, **grid):
    """The ENWL files have no usable ratings."""
    return {
        "grid": {"network": locate_data(FEEDER_PATHS[name]), "solar_penetration": 0.8, **grid},
        "planning": {"thermal_limits": not name.startswith("enwl")},
        "field": {"load_profiles": create_load_profiles(), **field},
    }


def measure_overnight(tables, runner: Runner):
    """The short form steps the physics every 4 s."""
    night = {"start_time": "17:00", "duration_s": 15 * 3600, "desk": {"interval_s": 60}}
    options = "--one-shard", "--step-s", 0.5 if runner.is_full else 4
    for name, table in tables.items():
        runner.start_virtual(name, table | night, *options)
    runs = [run.result() for run in runner.runs]
    undercharged_count, departure_count = (
        sum(run.intervals[-1]["devices"][key] for run in runs)
        for key in ("ev_undercharged_count", "ev_departure_count")
    )
    label = f"vehicles undercharged ({undercharged_count} of {departure_count})"
    yield Figure(label, compute_percentage(undercharged_count, departure_count), "%", maximum=1)
    yield from list_excursion_figures(runs)


def measure_overnight_town(runner: Runner):
    table = {"grid": runner.create_grid(3000, phases=3), "field": REALISTIC}
    return measure_overnight({"town": table}, runner)


def measure_overnight_feeders(runner: Runner):
    names = [name for name in FEEDER_PATHS if name.startswith("enwl")]
    tables = {name: create_feeder_table(name, REALISTIC, ev_penetration=0.4) for name in names}
    return measure_overnight(tables, runner)


def measure_feeders(field, maximum, runner: Runner):
    """Five real feeders in the ideal field. Each counts equally."""
    start_times = ("11:00", "11:45", "12:30") if runner.is_full else ("12:00",)
    window_s = 1800 if runner.is_full else 300
    options = "--replay", "--optimum-count", window_s // 60
    runs = {
        name: [
            start_settled(
                runner,
                f"{name}-{start_time.replace(':', '')}",
                create_feeder_table(name, field) | {"start_time": start_time},
                window_s,
                *options,
            )
            for start_time in start_times
        ]
        for name in FEEDER_PATHS
    }
    gaps = []
    for name, futures in runs.items():
        results = [future.result() for future in futures]
        curtailed = compute_curtailed_percentage(results)
        optimum = compute_optimal_percentage(results)
        gaps.append(curtailed - optimum)
        yield Figure(f"solar curtailed, {name} (optimum {optimum:.1f}%)", curtailed, "%")
    yield Figure("mean above perfect information", np.mean(gaps), "points", maximum=maximum)
    results = [run.result() for run in runner.runs]
    error_pu = max(run.probe["replay_error_pu"] for run in results)
    yield Figure("OpenDSS differs at the highest voltage by", error_pu, "pu", maximum=0.001)
    yield from list_excursion_figures(results)


def measure_one_polled_home(runner: Runner):
    window_s = 1800 if runner.is_full else 300
    runs = {
        name: [
            start_settled(runner, f"{name}-{index}", create_feeder_table(name, field), window_s)
            for index, field in enumerate(({"polled_fraction": 0.0}, ONE_POLLED_HOME))
        ]
        for name in (FEEDER_PATHS if runner.is_full else ("enwl-3-1", "melbourne"))
    }
    for name, futures in runs.items():
        direct, mixed = (future.result().probe for future in futures)
        is_neighbour = ~np.array(mixed["is_polled"])
        lost_wh = np.subtract(direct["solar_wh"], mixed["solar_wh"]) @ is_neighbour
        points = compute_percentage(lost_wh, mixed["solar_available_wh"] @ is_neighbour)
        label = f"cost of {sum(mixed['is_polled'])} polled home to its neighbours, {name}"
        yield Figure(label, points, "points", maximum=2)


def measure_cre21(runner: Runner):
    """Without batteries, which the optimum lacks."""
    grid = {"network": locate_data("australian-mv-lv/cre21/Master.txt"), "solar_penetration": 0.8}
    window_s, sample_count = (900, 3) if runner.is_full else (90, 1)
    table = {"grid": grid, "field": REALISTIC}
    start_settled(runner, "direct", table, window_s, "--optimum-count", sample_count)
    start_settled(runner, "curves", table | {"field": REALISTIC | CURVES}, window_s)
    direct, curves = runs = [run.result() for run in runner.runs]
    optimum = compute_optimal_percentage([direct])
    label = f"solar curtailed (optimum {optimum:.1f}%)"
    yield Figure(label, compute_curtailed_percentage([direct]), "%", maximum=optimum + 15)
    yield Figure("with standard curves", compute_curtailed_percentage([curves]), "%", maximum=30)
    yield from list_excursion_figures(runs)


def measure_wrong_records(name, compute_loss_percentage, runner: Runner):
    """The audit's count includes each excursion that obedient devices leave for over 30 s."""
    table = load_bundled_table(name)
    phases, feeders = table["grid"].get("phases", 1), PRESETS["town"].feeders
    table["grid"] = runner.create_grid(TOWN_HOME_COUNT, phases=phases, feeders=feeders)
    errors = "impedance_error", "phase_error_fraction", "noncompliant_fraction"
    right_field = {key: value for key, value in table["field"].items() if key not in errors}
    for run_name, field in (("wrong", table["field"]), ("right", right_field)):
        runner.start_virtual(run_name, table | {"field": field}, "--one-shard")
    wrong, right = runs = [run.result() for run in runner.runs]
    right_percentage = compute_loss_percentage([right])
    label = f"energy withheld ({right_percentage:.1f}% with right records)"
    yield Figure(label, compute_loss_percentage([wrong]), "%", maximum=right_percentage + 15)
    yield from list_excursion_figures(runs, has_goals=False)


ROWS = {
    "noon": partial(measure_noon, {}, 28),
    "noon-curves": partial(measure_noon, CURVES, 24),
    "noon-polled": partial(measure_noon, {"polled_fraction": 0.7}, 38),
    "evening": measure_evening,
    "live-ruvela": measure_live_ruvela,
    "feeders": partial(measure_feeders, {}, 22),
    "feeders-curves": partial(measure_feeders, CURVES, 22),
    "feeders-polled": partial(measure_feeders, {"polled_fraction": 1.0}, 30),
    "feeders-polled-curves": partial(measure_feeders, CURVES | {"polled_fraction": 1.0}, 26),
    "one-polled-home": measure_one_polled_home,
    "cre21": measure_cre21,
    "wrong-records": partial(measure_wrong_records, "wrong-records", compute_curtailed_percentage),
    "heat-wave": partial(
        measure_wrong_records, "heat-wave", lambda runs: 100 - compute_charged_percentage(runs)
    ),
    "overnight": measure_overnight_town,
    "overnight-feeders": measure_overnight_feeders,
}
