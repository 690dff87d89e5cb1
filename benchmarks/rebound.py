"""Times a cell head's rebound estimate, on the batteries of a virtual plant repeated to full size.

python -m benchmarks.rebound
"""

import time
from unittest import mock

import numpy as np

from cellvpp.control.cell.undispatched import estimator
from cellvpp.control.cell.undispatched.kernels import LOGGED_COLUMN_COUNT, advance_batteries
from cellvpp.numerics.packing import pack_columns, unpack_columns
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.twin.cases import create_scenario

HOME_COUNT, COPY_COUNT = 2500, 100


def capture_arguments(target_mw):
    """Return the arguments of the kernel's last call."""
    desk = DeskTable(targets=(Target(0, target_mw),))
    cluster = VirtualCluster(create_scenario(HOME_COUNT, 40, desk, "13:00"), shard_count=1)
    with mock.patch.object(estimator, "advance_batteries", wraps=advance_batteries) as spy:
        VirtualRun(cluster).play_to_end()
    return spy.call_args.args


def repeat_arrays(record):
    if isinstance(record, np.ndarray):
        return np.tile(record, COPY_COUNT)
    return type(record)(*map(repeat_arrays, record)) if isinstance(record, tuple) else record


def measure_cpu_ms(function):
    """Return the median."""
    times_s = []
    for _ in range(21):
        start_s = time.process_time()
        function()
        times_s.append(time.process_time() - start_s)
    return 1000 * np.median(times_s)


def print_costs(name, target_mw):
    batteries, states, inputs, terms, sums = capture_arguments(target_mw)
    copies = np.arange(COPY_COUNT, dtype=np.int32).repeat(len(batteries.home))
    counts = {"device": len(inputs.change_w), "home": HOME_COUNT, "cell": len(sums.rebound_w)}
    batteries, states, inputs, sums = map(repeat_arrays, (batteries, states, inputs, sums))
    for field, count in counts.items():
        getattr(batteries, field)[:] += copies * count

    def run_round():
        states.read_s[:] = -np.inf  # so that each reading is new
        advance_batteries(batteries, states, inputs, terms, sums)

    print(f"{name}: {len(batteries.home)} batteries, {measure_cpu_ms(run_round):.1f} ms a round")
    if target_mw:
        columns = np.rint(np.array(states[:LOGGED_COLUMN_COUNT], np.float32))
        # Equal copies would compress to nothing.
        columns = columns[:, np.random.default_rng(0).permutation(columns.shape[1])]
        data = pack_columns(columns)
        pack_ms = measure_cpu_ms(lambda: pack_columns(columns))
        unpack_ms = measure_cpu_ms(lambda: unpack_columns(data, LOGGED_COLUMN_COUNT))
        print(f"log: {len(data)} bytes, {pack_ms:.1f} ms to pack, {unpack_ms:.1f} ms to unpack")


if __name__ == "__main__":
    print_costs("idle", 0.0)
    print_costs("dispatched", 170e-6 * HOME_COUNT)
