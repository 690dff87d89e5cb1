"""The time and memory of one shard's ledger, against the lease duration.

Run: python -m benchmarks.ledger_cost

In each round a tenth of the limits change, and 97% of the homes release. The fit check is free.
"""

import time
import tracemalloc

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import apply_change, create_empty_image, encode_change
from cellvpp.leases.ledger import Ledger, Lifetimes, Requests

HOME_COUNT = 250_000
RENEWAL_S = 4.0
ROUND_COUNT = 200


def evaluate_fit(horizon, limits, parents):
    return np.ones(len(parents), np.bool_)


def measure_ledger(lifetime_s, polled_fraction):
    """Return the median milliseconds per round, and the MiB that the ledger holds at the end."""
    rng, shape = np.random.default_rng(1), (2, HOME_COUNT)
    defaults, desired = np.full(shape, 1500, np.int32), np.full(shape, 5000, np.int32)
    is_online, is_polled = rng.random(HOME_COUNT) < 0.97, rng.random(HOME_COUNT) < polled_fraction
    requests = {Horizon.FAST: Requests(desired, ~is_polled)}
    if polled_fraction:
        requests[Horizon.SLOW] = Requests(desired, is_polled)
    replica, durations_ms = create_empty_image(shape), []
    tracemalloc.start()
    ledger = Ledger(defaults, np.array([0, HOME_COUNT], np.int32), Lifetimes(1200, lifetime_s), 1)
    for index in range(ROUND_COUNT):
        desired[:, index % 10 :: 10] = rng.integers(1500, 9000, (2, HOME_COUNT // 10))
        has_polled = np.arange(HOME_COUNT) % 75 == index % 75
        held_ids = ledger.lease_id.pack() * (is_online & (has_polled | ~is_polled))
        start_s = time.thread_time()
        ledger.release(held_ids)
        image = ledger.issue_round(requests, evaluate_fit, index * RENEWAL_S).image
        change = encode_change(replica, image)
        durations_ms.append(1000 * (time.thread_time() - start_s))
        replica = apply_change(replica, change)
    held_bytes = tracemalloc.get_traced_memory()[0]
    del ledger, image
    held_bytes -= tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    return np.median(durations_ms[-40:]), held_bytes / 2**20


def main():
    print("| direct lease | polled homes | ms per round | MiB |\n" + "| --- " * 4 + "|")
    for lifetime_s, polled_fraction in ((13, 0), (28, 0), (600, 0), (13, 0.7)):
        round_ms, size_mib = measure_ledger(lifetime_s, polled_fraction)
        print(f"| {lifetime_s} s | {polled_fraction:.0%} | {round_ms:.1f} | {size_mib:.0f} |")


if __name__ == "__main__":
    main()
