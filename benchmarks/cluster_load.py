"""Measure the CPU, memory and traffic of every node of a running TLS cluster, from its metrics.

Run `python -m benchmarks.cluster_load OPERATOR_DIRECTORY DURATION_S` while a desk posts targets.
"""

import ssl
import statistics
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from cellvpp.runtime.credentials import ClientConfig, read_client_config

DISPATCHER_HEADS = "cellvpp_local_heads:dispatcher"


def fetch_metrics(config: ClientConfig, url: str) -> dict[str, float]:
    """Return each sample by its name and label values, joined by colons, and `time_s`."""
    headers = {"Authorization": f"Bearer {config.token}"}
    request = urllib.request.Request(f"{url}/metrics", headers=headers)
    context = ssl.create_default_context(cafile=config.ca_file)
    with urllib.request.urlopen(request, context=context, timeout=10) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {"time_s": time.monotonic()} | {
        ":".join([sample.name, *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def compute_load(first: dict[str, float], last: dict[str, float]) -> dict[str, float]:
    def compute_rate(name: str) -> float:
        return (last[name] - first[name]) / (last["time_s"] - first["time_s"])

    def compute_mean_ms(name: str) -> float:
        return 1e3 * compute_rate(f"{name}_sum") / compute_rate(f"{name}_count")

    return {
        "cpu_percent": 100 * compute_rate("process_cpu_seconds_total"),
        "resident_mb": last["process_resident_memory_bytes"] / 1e6,
        "sent_mb_s": compute_rate("cellvpp_transport_sent_bytes_total") / 1e6,
        "received_mb_s": compute_rate("cellvpp_transport_received_bytes_total") / 1e6,
        "loop_lag_ms": compute_mean_ms("cellvpp_loop_lag_seconds"),
        "log_write_ms": compute_mean_ms("cellvpp_log_write_seconds"),
    }


def main(operator_directory: Path, duration_s: float) -> None:
    config = read_client_config(operator_directory)
    with ThreadPoolExecutor(4) as pool:
        first = list(pool.map(partial(fetch_metrics, config), config.urls))
        time.sleep(duration_s)
        last = list(pool.map(partial(fetch_metrics, config), config.urls))
    loads = list(map(compute_load, first, last))
    head_index = next(index for index, metrics in enumerate(last) if DISPATCHER_HEADS in metrics)
    print(f"{len(loads):>3} nodes     {'median':>9}{'max':>9}{'sum':>10}  dispatcher's head")
    for name, head_value in loads[head_index].items():
        values = [load[name] for load in loads]
        median = statistics.median(values)
        print(f"{name:<14}{median:9.2f}{max(values):9.2f}{sum(values):10.1f}{head_value:9.2f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
