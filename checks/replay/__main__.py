"""Replay the trace of `cellvpp simulate --trace` in the network's own OpenDSS file.

The exit code is 1 if a voltage or a rating is violated at any step, and 2 for bad input.
"""

import argparse
import sys
from pathlib import Path

from opendssdirect import DSSException

from checks.replay.replay import Conditions, replay_trace

MAX_PRINTED_VIOLATION_COUNT = 10


def main(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser("python -m checks.replay", description=__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("trace", type=Path)
    for name, default in Conditions._field_defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=float, default=default)
    options = vars(parser.parse_args(arguments))
    try:
        result = replay_trace(options.pop("network"), options.pop("trace"), Conditions(**options))
    except KeyError as error:
        parser.error(f"the trace has no column {error}")
    except (OSError, ValueError, DSSException) as error:
        parser.error(str(error))
    print(
        f"{result.step_count:,} steps: {result.voltage_min_pu:.4f} to {result.voltage_max_pu:.4f} "
        f"pu, peak loading {result.peak_loading:.1%}, at most {result.voltage_error_pu:.5f} pu "
        f"from the trace, {len(result.violations):,} violations",
        *result.violations[:MAX_PRINTED_VIOLATION_COUNT],
        sep="\n",
    )
    return 1 if result.violations else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
