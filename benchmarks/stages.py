"""Breaks the latency of a cluster benchmark case into stages, in milliseconds."""

import json
import os
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.cluster import measure_case, parse_arguments
from benchmarks.timing.percentiles import print_percentiles
from benchmarks.timing.stage_points import MAX_SEQUENCE, POINTS


def read_stages_ms(directory: Path, trace_directory: Path) -> dict[str, np.ndarray]:
    rows = list(map(json.loads, (directory / "output/dispatches.jsonl").read_text().splitlines()))
    traces = [np.fromfile(path).reshape(-1, MAX_SEQUENCE) for path in trace_directory.iterdir()]
    times_ms = 1000 * np.max(traces, axis=0)[:, [row["sequence"] for row in rows]]
    # A report's own latency runs from the head's receipt of the target to the last outcome.
    received_ms = times_ms[-2] - [row["latency_ms"] for row in rows]
    durations_ms = np.diff(times_ms, axis=0, prepend=[received_ms])
    total_ms = np.array([row["desk_latency_ms"] for row in rows])
    return {point.stage: row_ms for point, row_ms in zip(POINTS, durations_ms, strict=True)} | {
        "desk timer, client and HTTP": total_ms - durations_ms.sum(axis=0),
        "total": total_ms,
    }


if __name__ == "__main__":
    case, seed, options = parse_arguments(__doc__)
    root = Path(__file__).resolve().parent
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as traces,
    ):
        os.environ["PYTHONPATH"] = os.pathsep.join([str(root / "timing"), str(root.parent)])
        os.environ["CELLVPP_TRACE_DIRECTORY"] = traces
        print(json.dumps(measure_case(case, seed, Path(directory), **options)))
        for stage, stage_ms in read_stages_ms(Path(directory), Path(traces)).items():
            print_percentiles(stage, stage_ms)
