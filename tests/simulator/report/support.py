"""A small run output directory."""

import msgspec

from cellvpp.audit.scoring import IntervalScore
from cellvpp.simulator.report.run import CellRow
from cellvpp.simulator.summary import Summary

MARKUP = "</script><img src=x>[/b]"


def write_run(output_directory, **summary_overrides):
    defaults = {"int": 3, "float": 4.0, "bool": False, "str": MARKUP, "list": [], "dict": {}}
    summary = {
        field.name: defaults.get(getattr(field.type, "__name__", None))
        for field in msgspec.structs.fields(Summary)
    } | {
        "excused_voltage_count": 0,
        "skipped_physics_step_count": 40,
        "tracking_error_mw": {"mean": 2, "p95": 2.5, "max": 3},
        "latency_ms": {"p50": 12.5, "p99": 20.0, "max": None},
        "voltage_pu": {"min": 0.95, "max": 1.09},
        "worst_case_voltage_pu": {"min": None, "max": None},
        "voltage_limits_pu": {"min": 0.94, "max": 1.1},
        "cpu_s": {"control": None, "fleet": None},
        "curtailment_histogram": [0, 0],
        "events": [{"at_s": 4, "kind": "kill_node", "node": MARKUP}],
    }
    intervals = [
        IntervalScore(
            index=index,
            at_s=4 * index,
            target_mw=-8,
            true_mw=-6,
            desk_latency_ms=None,
            error=None,
            missed_deadline=False,
            off_target_reasons=[],
        )
        for index in range(3)
    ]
    output_directory.mkdir(exist_ok=True)
    encoder = msgspec.json.Encoder()
    (output_directory / "summary.json").write_bytes(encoder.encode(summary | summary_overrides))
    (output_directory / "dispatches.jsonl").write_bytes(encoder.encode_lines(intervals))
    rows = [
        ",".join(CellRow.__struct_fields__),
        "0,0,5,9,1,2,1,line,0.95,1.11,north,main,0.9",
        f"1,0,5,9,3,7,2,{MARKUP},0.9,1.0,south,main,0",
        "2,0,5,9,0,9,0,line,0.94,1.1,east,main,0",
        "3,0,5,9,0,9,0,line,inf,-inf,west,main,0",
    ]
    (output_directory / "cells.csv").write_text("\n".join(rows))
    return output_directory
