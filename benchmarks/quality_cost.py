"""What re-optimisation costs in CPU and log bytes, beside the capacity that it keeps released.

Run: python -m benchmarks.quality_cost
"""

import argparse
import time
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
from checks.envelopes.quality_response import TrueState

from cellvpp.control.cell.planning.planner import EnvelopePlanner
from cellvpp.control.host.context import HeadContext
from cellvpp.envelopes.models import FeederModel
from cellvpp.leases.ledger import Ledger, finish_round
from cellvpp.protocol.entries import LeaseRound
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.workloads.quality_runs import create_scenario, require_no_violation

WARM_UP_S = 40
DURATION_S = 240
SAMPLE_PERIOD_S = 7  # does not divide the renewal period, so samples meet every phase


def instrument_cluster(stack, totals):
    """Add the CPU time of the optimisers and the ledger, and the bytes logged, to `totals`."""

    def wrap_method(owner, name, count):
        original = getattr(owner, name)

        def call_and_count(self, *arguments):
            start_s = time.thread_time()
            result = original(self, *arguments)
            totals.update(count(time.thread_time() - start_s, *arguments))
            return result

        stack.enter_context(patch.object(owner, name, call_and_count))

    def issue_round_at_once(*arguments, original=Ledger.issue_round_in_steps):
        yield
        start_s = time.thread_time()
        lease_round = finish_round(original(*arguments))
        totals.update({"ledger_s": time.thread_time() - start_s})
        return lease_round

    def count_round(_, entry, *__):
        return {"round_bytes": len(entry.change)} if isinstance(entry, LeaseRound) else {}

    wrap_method(EnvelopePlanner, "plan_cells", lambda cpu_s, *_: {"planner_s": cpu_s})
    wrap_method(FeederModel, "allocate", lambda cpu_s, *_: {"planner_s": cpu_s})
    stack.enter_context(patch.object(Ledger, "issue_round_in_steps", issue_round_at_once))
    wrap_method(HeadContext, "commit", count_round)
    wrap_method(
        VirtualDisk, "write_file", lambda *values: {"log_bytes": len(values[-1].rstrip(b"\0"))}
    )


def measure_cost(seed, start_time):
    """Return the columns of one row: a calm town from `start_time` on."""
    state = TrueState(create_scenario(seed, start_time, WARM_UP_S + DURATION_S))
    home_count = state.sample_at(WARM_UP_S).held_w.shape[1]
    totals = Counter()
    with ExitStack() as stack:
        instrument_cluster(stack, totals)
        times_s = range(WARM_UP_S + DURATION_S, WARM_UP_S, -SAMPLE_PERIOD_S)[::-1]
        held_w, reference_w, _ = np.sum([state.sample_at(each) for each in times_s], axis=(0, 3))
    require_no_violation(state.run.play_to_end())
    rates = {name: total / (home_count * DURATION_S) for name, total in totals.items()}
    return [
        *(f"{share:.2%}" for share in held_w / reference_w),
        f"{rates['round_bytes']:.4f}",
        f"{rates['log_bytes'] / len(state.run.cluster.nodes):.4f}",
        *(f"{rates[name] * 1e6:.4f}" for name in ("planner_s", "ledger_s")),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=901)
    parser.add_argument("--times", nargs="+", default=["08:00", "12:00", "16:00", "19:00"])
    arguments = parser.parse_args()
    print(
        "| time | export held | import held | ledger B/home/s | log B/home/s/replica "
        "| optimiser cores per million homes | ledger cores per million homes |"
    )
    print("| --- " * 7 + "|")
    for start_time in arguments.times:
        print(f"| {start_time} | {' | '.join(measure_cost(arguments.seed, start_time))} |")


if __name__ == "__main__":
    main()
