"""CPU time, memory and latency of `cellvpp simulate`. These figures depend on the machine."""

from functools import partial

import numpy as np

from benchmarks.scorecard.envelope_rows import REALISTIC, RUVELA_HOME_COUNT, load_bundled_table
from benchmarks.scorecard.figures import Figure
from benchmarks.scorecard.runner import Runner, write_scenario
from cellvpp.model.sharding import MAX_MEAN_SHARD_HOMES

DAY_S = 86_400


def create_busy_table(runner, home_count, phases, field=REALISTIC):
    """Return an uneven grid with a cloud and a moving target."""
    grid = runner.create_grid(home_count, phases=phases, size_skew=1.0)
    scale = grid["homes"] / RUVELA_HOME_COUNT
    cloud = {"kind": "cloud_edge", "solar_systems": round(400_000 * scale), "duration_s": 30}
    return {
        "duration_s": 300 if runner.is_full else 80,
        "grid": grid,
        "field": field,
        "desk": {"regulation_mw": 800 * scale},
        "events": [cloud | {"at_s": 20}],
    }


def list_real_time_figures(summary, maximum_gb, max_skipped_count=0):
    skipped_count = summary["skipped_physics_step_count"]
    return [
        Figure("peak memory", summary["peak_rss_mb"] / 1000, "GB", maximum=maximum_gb),
        Figure("skipped physics steps", skipped_count, maximum=max_skipped_count),
        Figure("unforced lapses", summary["unforced_lapse_count"], maximum=0),
    ]


def measure_cost(phases, maxima_ns, runner: Runner):
    """The short form has a quarter of the three-phase homes, whose calibration is slow."""
    home_count = RUVELA_HOME_COUNT // (1 if phases == 1 or runner.is_full else 4)
    table = create_busy_table(runner, home_count, phases)
    summary = runner.start_command("cost", table, 8 if runner.is_full else 4).result().summary
    for (key, cpu_s), maximum_ns in zip(summary["cpu_s"].items(), maxima_ns, strict=True):
        cost_ns = 1e9 * cpu_s / summary["home_count"] / summary["duration_s"]
        yield Figure(f"CPU per home and second, {key}", cost_ns, "ns", maximum=maximum_ns)
    skipped_count = summary["skipped_physics_step_count"] + summary["skipped_worst_case_count"]
    yield Figure("skipped steps and checks", skipped_count, maximum=0)


def measure_one_core(runner: Runner):
    summary = runner.start_command("ruvela", load_bundled_table("ruvela"), 1).result().summary
    yield Figure("intervals on target, of 30", summary["on_target_count"], minimum=24)
    yield Figure("unforced lapses", summary["unforced_lapse_count"], maximum=0)


def measure_two_cores(runner: Runner):
    table = load_bundled_table("ruvela") | ({"duration_s": 3600} if runner.is_full else {})
    summary = runner.start_command("ruvela", table, 2).result().summary
    yield Figure(f"intervals on target, of {summary['dispatch_count']}", summary["on_target_count"])
    yield from list_real_time_figures(summary, 3)


def measure_overload(part, runner: Runner):
    """The throttle reaches its factor of 2 only to within 5%. Every fleet is a gateway."""
    options = "--homes", runner.create_grid(1_500_000)["homes"], "--seed", runner.seed
    result = runner.run_benchmark(4, "benchmarks.overload", part, *options)
    yield Figure("load over capacity", result["load_factor"], minimum=1.9)
    yield Figure("unforced lapses", result["unforced_lapse_count"], maximum=0)
    yield Figure("unanswered targets", result["total"]["unanswered_count"], maximum=0)
    yield Figure("nodes that shed 30 s after the load", result["shedding_node_count"], maximum=0)
    yield Figure("missed deadlines from then", result["after"]["missed_deadline_count"], maximum=0)
    share = result["before"]["on_target_count"] / result["before"]["interval_count"]
    minima = {"after": share * result["after"]["interval_count"] - 1}
    for name in ("before", "during", "after"):
        label = f"intervals on target {name} the load, of {result[name]['interval_count']}"
        yield Figure(label, result[name]["on_target_count"], minimum=minima.get(name, -np.inf))
    yield Figure("skipped steps or checks", 100 * result["skipped_fraction"], "%")
    finding_count = sum(result["violations"].values()) + len(result["failures"])
    yield Figure("audit violations and failures", finding_count, maximum=0)


def measure_growth(runner: Runner):
    """The first quarter has the faults. The short form has a tenth of the homes for 15 minutes.

    History and audit records grow by design until their own bounds, so they have no goal.
    """
    table = create_busy_table(runner, RUVELA_HOME_COUNT // 10, 1) | {"duration_s": 900}
    if runner.is_full:
        table = load_bundled_table("ruvela") | {"duration_s": 3600}
    path = write_scenario(runner.directory / "growth.toml", table | {"seed": runner.seed})
    peaks_mb = runner.run_benchmark(2, "benchmarks.growth", path, runner.directory / "growth")
    yield Figure("peak private memory, with history processes", max(peaks_mb["memory"]), "MB")
    for name in ("memory", "logs"):
        growth = 100 * (peaks_mb[name][3] / peaks_mb[name][1] - 1)
        yield Figure(f"growth of {name}, second to last quarter", growth, "%", maximum=2)
    for name in ("history", "records"):
        rate = (peaks_mb[name][3] - peaks_mb[name][1]) * 2 * 3600 / table["duration_s"]
        yield Figure(f"growth of {name}", rate, "MB/h")


def measure_three_phase_on_four_cores(runner: Runner):
    """A shard skips at most 1% of its two steps a second."""
    runner.require_full()
    table = create_busy_table(runner, RUVELA_HOME_COUNT, 3)
    summary = runner.start_command("ruvela", table, 4).result().summary
    step_count = 2 * summary["duration_s"] * summary["home_count"] / MAX_MEAN_SHARD_HOMES
    yield from list_real_time_figures(summary, 8, step_count // 100)


def measure_first_start(phases, maximum_s, runner: Runner):
    """With an empty kernel cache."""
    table = create_busy_table(runner, RUVELA_HOME_COUNT, phases) | {"duration_s": 8}
    cache_directory = str(runner.directory / "kernels")
    run = runner.start_command("ruvela", table, 8, NUMBA_CACHE_DIR=cache_directory).result()
    yield Figure("time to the first dispatch", run.summary["startup_s"], "s", maximum=maximum_s)


def measure_day(runner: Runner):
    """The short form extrapolates the three hours from 15:00."""
    table = {"start_time": "15:00", "duration_s": DAY_S if runner.is_full else DAY_S // 8}
    table["grid"] = runner.create_grid(3000, phases=3)
    run = runner.start_command("day", table, 1, "--virtual-time").result()
    minutes = run.elapsed_s / 60 * DAY_S / table["duration_s"]
    yield Figure("a simulated day of 3,000 three-phase homes", minutes, "min", maximum=4)


def measure_latency(runner: Runner):
    """In the ideal field. The goals are version 0.2.0's slowest runs on 8 AMD EPYC cores."""
    table = create_busy_table(runner, RUVELA_HOME_COUNT, 1, {})
    kill_times_s = range(40, table["duration_s"] - 8, 24)
    table["desk"]["interval_s"] = 0.5
    table["events"] = [
        {"kind": "kill_node", "node": "cell_head", "at_s": at_s + 0.003, "duration_s": 5}
        for at_s in kill_times_s
    ]
    rows = runner.start_command("latency", table, 8).result().intervals
    latencies_ms = {row["at_s"]: row["desk_latency_ms"] or np.inf for row in rows}
    calm_ms = [value for at_s, value in latencies_ms.items() if at_s < kill_times_s[0]]
    for rank, maximum_ms in ((50, 13.9), (99, 18.8)):
        latency_ms = np.percentile(calm_ms, rank, method="inverted_cdf")
        yield Figure(f"target to report, p{rank}", latency_ms, "ms", maximum=maximum_ms)
    killed_ms = max(latencies_ms[at_s] for at_s in kill_times_s)
    yield Figure("a killed head to the report", killed_ms, "ms", maximum=89)


def measure_largest_grid(runner: Runner):
    runner.require_full()
    table = create_busy_table(runner, 100_000_000, 1, {})
    summary = runner.start_command("largest", table, 32).result().summary
    yield Figure("100 million homes, p99", summary["latency_ms"]["p99"], "ms", maximum=500)
    yield Figure("missed deadlines", summary["missed_deadline_count"], maximum=0)


ROWS = {
    "one-core": measure_one_core,
    "two-cores": measure_two_cores,
    "overloaded-nodes": partial(measure_overload, "nodes"),
    "overloaded-gateways": partial(measure_overload, "fleet"),
    "overloaded-readers": partial(measure_overload, "readers"),
    "flat-memory": measure_growth,
    "cost": partial(measure_cost, 1, (283 / 3, 0.4 * 277)),
    "cost-three-phase": partial(measure_cost, 3, (300, 0.4 * 1068)),
    "three-phase-four-cores": measure_three_phase_on_four_cores,
    "first-start": partial(measure_first_start, 1, 30),
    "first-start-three-phase": partial(measure_first_start, 3, 60),
    "day": measure_day,
    "latency": measure_latency,
    "largest-grid": measure_largest_grid,
}
