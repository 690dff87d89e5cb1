"""The scenarios of the cluster benchmark: uneven grids and a target that changes every time."""

from collections.abc import Callable
from typing import Any

import numpy as np

PEAK_TARGET_MW = {"town": 8, "city": 80, "ruvela": 800, "national": 8000}
SAMPLED_FEEDERS = list(range(1, 9))
FAULT_PERIOD_S = 24


def create_scenario(
    seed: int,
    duration_s: float,
    interval_s: float,
    preset: str = "ruvela",
    events: list[dict[str, Any]] | None = None,
    **cluster: Any,
) -> dict[str, Any]:
    """Return a scenario whose target is a bounded random walk."""
    dispatch_count = round(duration_s / interval_s)
    angles = np.random.default_rng(seed).normal(0, 0.15, dispatch_count).cumsum() - 1
    targets = [
        {"at_s": index * interval_s, "export_change_mw": round(PEAK_TARGET_MW[preset] * level, 3)}
        for index, level in enumerate(np.sin(angles).tolist())
    ]
    return {
        "seed": seed,
        "start_time": "11:00",
        "duration_s": duration_s,
        "sampled_feeders": SAMPLED_FEEDERS,
        "feeder_sample_stride": max(dispatch_count // 2, 1),
        "grid": {"preset": preset, "size_skew": 1.0},
        "cluster": cluster,
        "desk": {"interval_s": interval_s, "targets": targets},
        "events": events or [],
    }


def list_cloud_edges(duration_s: float) -> list[dict[str, Any]]:
    """Return clouds such that an edge is always arriving or clearing."""
    cloud = {"kind": "cloud_edge", "solar_systems": 400_000, "ramp_s": 30, "duration_s": 30}
    return [cloud | {"at_s": at_s} for at_s in range(0, int(duration_s), 60)]


def list_lossy_links(duration_s: float) -> list[dict[str, Any]]:
    return [{"kind": "field_link", "at_s": 0, "offline": 0.03, "loss": 0.02}]


def list_node_faults(kind: str) -> Callable[[float], list[dict[str, Any]]]:
    """Hit the dispatcher's head and a cell head in turn, 3 ms into a dispatch."""

    def list_events(duration_s: float) -> list[dict[str, Any]]:
        heads = ("dispatcher_head", "cell_head")
        return [
            {"kind": kind, "at_s": at_s + 0.003, "duration_s": 5, "node": heads[index % 2]}
            for index, at_s in enumerate(range(4, int(duration_s) - 8, FAULT_PERIOD_S))
        ]

    return list_events
