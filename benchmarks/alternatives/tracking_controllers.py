"""Compares the closed loop with other controllers, and with itself less one mechanism.

Each run is `town` in virtual time. Powers are times 100. See `journal/closed-loop.md`.
"""

import argparse
from collections.abc import Callable
from contextlib import nullcontext
from itertools import product
from multiprocessing import get_context
from typing import Any
from unittest.mock import patch

import numpy as np

from cellvpp.audit.true_power import compute_tolerance_w, list_true_intervals
from cellvpp.control.cell.dispatch_loop import DispatchLoop
from cellvpp.control.cell.tracking.control_law import ControlLaw
from cellvpp.control.cell.tracking.tracker import Tracker
from cellvpp.control.dispatcher.market import Market
from cellvpp.control.estimation import baseline_trend
from cellvpp.control.estimation.compliance import ComplianceMonitor
from cellvpp.control.estimation.response import ResponseModel
from cellvpp.grid.spec import GridSpec
from cellvpp.market.setpoints import split_shares
from cellvpp.protocol.messages import MeteredBaseline
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

CASES = ("regulation", "full-batteries", "cloud")
START_UP_INTERVAL_COUNT = 7  # omitted, because the envelopes are still growing


def replace_method(owner: type, name: str, result: object = None) -> None:
    patch.object(owner, name, lambda *_: result).start()


def use_integral_controller(gain: float) -> None:
    """Add `gain` times the last interval's metered error to a trim, and split in merit order."""

    def compute_commands_w(law: Any, share_w: float, available_w: Any, *_: float) -> Any:
        trim_w, previous_w = getattr(law, "integrator", (0.0, 0.0))
        if samples := law._observer._samples:
            trim_w += gain * (previous_w - samples[-1].change_w) * hasattr(law, "integrator")
        law.integrator = trim_w, share_w
        return split_shares(np.array([round(share_w + trim_w)]), available_w[None])[0]

    patch.object(ControlLaw, "compute_commands_w", compute_commands_w).start()
    remove_corrections()
    replace_method(ComplianceMonitor, "record_readings", np.zeros(3))


def use_cell_corrections() -> None:
    """Let each shard offset its own baseline's movement since the dispatch."""
    newest_w: dict[int, float] = {}  # by shard
    planned_w: dict[int, float] = {}
    store_baseline, record_share = Market.store_baseline, Tracker.record_share
    plan_commands = Tracker.plan_commands

    def store_forecast(market: Market, message: MeteredBaseline) -> None:
        newest_w[message.shard] = message.baseline_w + message.slope_w_per_s * message.response_s
        store_baseline(market, message)

    def record_plan(tracker: Any, share_w: int) -> None:
        if tracker._shard.id in newest_w:
            planned_w[tracker._shard.id] = newest_w[tracker._shard.id]
        record_share(tracker, share_w)

    def plan_with_drift(tracker: Any, share_w: int, *arguments: Any) -> Any:
        shard = tracker._shard.id
        drift_w = newest_w[shard] - planned_w[shard] if shard in planned_w else 0
        return plan_commands(tracker, round(share_w - drift_w), *arguments)

    def correct_after_forecast(loop: Any) -> None:
        loop._context.call_later(0.01, loop.correct_setpoints)

    patch.object(Market, "store_baseline", store_forecast).start()
    patch.multiple(Tracker, record_share=record_plan, plan_commands=plan_with_drift).start()
    patch.object(DispatchLoop, "handle_feedback", correct_after_forecast).start()
    replace_method(Market, "has_metered_baselines", False)


def use_instant_prior() -> None:
    assume_unknown_response = ResponseModel.assume_unknown_response

    def assume_instant_response(model: ResponseModel) -> None:
        assume_unknown_response(model)
        model.assume_instant_response()

    patch.object(ResponseModel, "assume_unknown_response", assume_instant_response).start()


def remove_corrections() -> None:
    replace_method(DispatchLoop, "handle_feedback")
    replace_method(Tracker, "assume_corrections", nullcontext())
    replace_method(Market, "has_metered_baselines", False)


VARIANTS: dict[str, Callable[[], object]] = {
    "product": lambda: None,
    "open-loop": lambda: replace_method(Tracker, "_close_loop"),
    "integral-0.15": lambda: use_integral_controller(0.15),
    "integral-0.3": lambda: use_integral_controller(0.3),
    "integral-0.5": lambda: use_integral_controller(0.5),
    "integral-0.8": lambda: use_integral_controller(0.8),
    "cell-corrections": use_cell_corrections,
    "every-reading": lambda: patch.object(
        DispatchLoop, "handle_feedback", DispatchLoop.correct_setpoints
    ).start(),
    "no-corrections": remove_corrections,
    "no-learning": lambda: replace_method(ResponseModel, "update_values"),
    "instant-prior": use_instant_prior,
    "no-solar-margin": lambda: replace_method(Tracker, "compute_solar_margin", 0.0),
    "no-residual": lambda: replace_method(ControlLaw, "_compute_feedback_w", 0.0),
    "no-compliance": lambda: replace_method(ComplianceMonitor, "record_readings", np.zeros(3)),
    "no-headroom": lambda: replace_method(ControlLaw, "_compute_headroom_w", 0.0),
    "no-probe": lambda: replace_method(ControlLaw, "_compute_probe_w", 0.0),
    "no-slope": lambda: patch.object(baseline_trend, "_SLOPE_TIME_CONSTANT_S", 1e9).start(),
}


def create_scenario(case: str, seed: int, duration_s: int) -> Scenario:
    is_cloudy, charge = case == "cloud", 1.0 if case == "full-batteries" else 0.6
    arrivals_s = range(30, duration_s * is_cloudy, 180)
    return Scenario(
        seed=seed,
        duration_s=duration_s,
        grid=GridSpec(preset="town"),
        field=FieldSettings("realistic", battery_state_of_charge=charge),
        desk=DeskTable(regulation_mw=8, targets=(Target(0, net_export_mw=67),) * is_cloudy),
        events=[CloudEdge(at_s=at_s, duration_s=90, solar_systems=4000) for at_s in arrivals_s],
    )


def measure_variant(variant: str, scenario: Scenario) -> str:
    VARIANTS[variant]()
    records = VirtualRun(VirtualCluster(scenario)).play_to_end()
    intervals = list_true_intervals(records)[START_UP_INTERVAL_COUNT:]
    errors_w = np.array([abs(item.tracking.true_w - item.target_w) for item in intervals])
    tolerances_w = [compute_tolerance_w(item.target_w, records.home_count) for item in intervals]
    time_error_w = np.mean([item.errors_w for item in intervals])
    solar_w = np.sum(
        [(item.devices.solar_w, item.devices.solar_available_w) for item in intervals], 0
    )
    return (
        f"{np.mean(errors_w <= tolerances_w):.0%}, {errors_w.mean() / 1e4:.1f}, "
        f"{time_error_w / 1e4:.1f}, {1 - solar_w[0] / solar_w[1]:.2%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--duration-s", type=int, default=600)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    scenarios = [create_scenario(case, options.seed, options.duration_s) for case in options.cases]
    with get_context("spawn").Pool(options.processes, maxtasksperchild=1) as pool:
        results = iter(pool.starmap(measure_variant, product(options.variants, scenarios), 1))
    print("On target, error at the end and over time in MW, and curtailed solar.\n")
    print(f"| controller | {' | '.join(options.cases)} |\n|{' --- |' * (len(scenarios) + 1)}")
    for variant in options.variants:
        print(f"| {variant} | {' | '.join(next(results) for _ in scenarios)} |")


if __name__ == "__main__":
    main()
