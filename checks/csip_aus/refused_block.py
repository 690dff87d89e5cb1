"""A client opts out of a block that it has started: `python -m checks.csip_aus.refused_block`."""

import sys
import tempfile
from pathlib import Path

from cellvpp.protocol.gateway_frames import LEASED
from checks.harness.csip_aus import Gateway

OPT_OUT = 4


def is_block_counted(directory: Path, status: int) -> bool:
    """Return whether the home is reported to hold its block 30 s after a response of `status`."""
    gateway = Gateway(directory)
    gateway.send_lease(1, 4500, block_start_ms=0, block_end_ms=600_000, block_export_limit_w=700)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += 30
    gateway.send_response(status)
    gateway.now_s += 30
    telemetry = gateway.get_telemetry()
    is_held = telemetry.fetch_age_ms[0] < telemetry.fetched_duration_ms[0]
    return bool(telemetry.status[0] == LEASED or is_held)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        is_counted = is_block_counted(Path(name), OPT_OUT)
    print(f"is_block_counted={is_counted} (expected False)")
    sys.exit(is_counted)
