"""Record a cluster under faults and check every promise. Exits with 1 if one is broken."""

import argparse
import gc
import sys
import time
from pathlib import Path

import uvloop

from checks.promises.alignment import align_frames
from checks.promises.deployment import Deployment
from checks.promises.record import Record, RunSettings, encode_record
from checks.promises.recording import record_run
from checks.promises.verdicts import check_record

RECORD_NAME = "record.msgpack"


def write_record(output_directory: Path, settings: RunSettings) -> None:
    output_directory.mkdir(parents=True)
    deployment = Deployment(output_directory, settings)
    wall_clock_offset_s = time.time() - time.monotonic()
    record = Record(settings, deployment.grid_table, wall_clock_offset_s)
    gc.disable()  # a collection of the record would stall the proxy, and so the heartbeats
    try:
        uvloop.run(record_run(deployment, record))
    finally:
        align_frames(record.frames, deployment.load_grids(record))
        deployment.read_field_records(record)
        (output_directory / RECORD_NAME).write_bytes(encode_record(record))


def main() -> None:
    parser = argparse.ArgumentParser("python -m checks.promises", description=__doc__)
    parser.add_argument("--preset", choices=["town", "city", "ruvela"], default="city")
    parser.add_argument("--field", choices=["ideal", "realistic"], default="realistic")
    parser.add_argument("--phases", type=int, choices=[1, 3], default=1)
    parser.add_argument(
        "--polled", action="store_true", help="add polled homes, CSIP-AUS clients and a block"
    )
    parser.add_argument("--curves", action="store_true", help="add volt-var and volt-watt response")
    parser.add_argument("--short", action="store_true", help="inject only three faults")
    parser.add_argument("--nodes", type=int, choices=range(3, 13), default=3, metavar="3..12")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, default=time.strftime("runs/promises-%Y%m%d-%H%M%S"))
    parser.add_argument("--recheck", action="store_true", help="check the record in --output again")
    options = parser.parse_args()
    if options.output.exists() != options.recheck:
        parser.error(f"{options.output} must exist with --recheck, and must not exist without it")
    if not options.recheck:
        settings = RunSettings(
            options.preset,
            options.field,
            options.seed,
            options.short,
            options.phases,
            options.polled,
            options.curves,
            options.nodes,
        )
        write_record(options.output, settings)
        gc.collect()  # frees the record, of which the checks decode a copy
    has_passed = check_record(options.output / RECORD_NAME)
    print(f"Output: {options.output}")
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
