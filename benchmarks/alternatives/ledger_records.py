"""Full ledger records against the incremental ones of `cellvpp.leases.image`.

Run: python -m benchmarks.alternatives.ledger_records

Each format replicates the ledgers of the same audited run: a town at noon, with a failover.
"""

import time
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
import zstandard
from checks.envelopes.quality_response import CLOUD

from cellvpp.control.cell import state as cell_state
from cellvpp.control.cell.leasing import issuer
from cellvpp.control.feeder import grant_loop
from cellvpp.control.feeder import state as feeder_state
from cellvpp.leases.image import apply_change, encode_change
from cellvpp.simulator.virtual.run import run_virtual
from checks.workloads.quality_runs import create_scenario, require_no_violation

DURATION_S = 400
FAILOVER = {"kind": "kill_node", "node": "cell_head", "at_s": 100, "duration_s": 10}
WEATHER = {
    "calm": [],
    "clouds": [CLOUD | {"at_s": at_s, "duration_s": 30} for at_s in range(0, DURATION_S, 60)],
}


def encode_full(_, image):
    """Envelopes have two rows and fit 16 bits. Grants need 32."""
    return np.array(image[:2], "<i2" if len(image.limits) == 2 else "<i4").tobytes()


def apply_full(image, record):
    values = np.frombuffer(record, f"<i{len(record) // (2 * image.limits.size)}")
    image.limits[:], image.charges[:] = values.reshape(2, *image.limits.shape)
    return image


def encode_compressed(_, image):
    values = np.array([image.limits, image.charges - image.limits], "<i4")
    return zstandard.compress(values.view(np.uint8).reshape(-1, 4).T.tobytes(), level=1)


def apply_compressed(image, record):
    planes = np.frombuffer(zstandard.decompress(record), np.uint8).reshape(4, -1)
    limits, excess = np.stack(list(planes), axis=1).view("<i4").reshape(2, *image.limits.shape)
    image.limits[:], image.charges[:] = limits, limits + excess
    return image


FORMATS = {
    "full": (encode_full, apply_full),
    "full, compressed": (encode_compressed, apply_compressed),
    "incremental": (encode_change, apply_change),
}


def measure_format(encode_record, apply_record, events):
    """Return the bytes per home per second, and the nanoseconds per limit to encode and apply."""
    totals = Counter()

    def time_function(name, function):
        def call_and_time(image, argument):
            start_ns = time.thread_time_ns()
            record = function(image, argument)
            totals[name, "ns"] += time.thread_time_ns() - start_ns
            totals[name, "limit_count"] += image.limits.size
            totals["bytes"] += len(record) if name == "encode_change" else 0
            return record

        return call_and_time

    scenario = create_scenario(901, "12:00", DURATION_S, events=[FAILOVER, *events])
    with ExitStack() as stack:
        for name, function, modules in (
            ("encode_change", encode_record, (issuer, grant_loop)),
            ("apply_change", apply_record, (cell_state, feeder_state)),
        ):
            for module in modules:
                stack.enter_context(patch.object(module, name, time_function(name, function)))
        require_no_violation(run_virtual(scenario, None, lambda _: None))
    return (
        totals["bytes"] / (scenario.grid.resolve_counts().homes * DURATION_S),
        *(
            totals[name, "ns"] / totals[name, "limit_count"]
            for name in ("encode_change", "apply_change")
        ),
    )


def main():
    print("| weather | record | B/home/s | encode ns/limit | apply ns/limit |")
    print("| --- " * 5 + "|")
    for weather, events in WEATHER.items():
        for name, functions in FORMATS.items():
            rate, encode_ns, apply_ns = measure_format(*functions, events)
            print(f"| {weather} | {name} | {rate:.3f} | {encode_ns:.1f} | {apply_ns:.1f} |")


if __name__ == "__main__":
    main()
