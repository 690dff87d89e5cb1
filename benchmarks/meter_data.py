"""Time the reader of meter data on generated files near the size limit.

Usage: python -m benchmarks.meter_data
"""

import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np

from cellvpp.grid.profiles import read_csv_profiles

HOME_KEYS = {f"6001{meter:06}" for meter in range(550)}
START = datetime(2026, 1, 1)
STAMPS = [(START + timedelta(minutes=30 * row)).isoformat() + "+10:00" for row in range(48 * 365)]


def draw_readings(meter_count):
    return np.random.default_rng(0).gamma(1, 0.3, (meter_count, len(STAMPS))).round(3).astype(str)


def iterate_wide_lines(meter_count=550):
    yield "time_s," + ",".join(f"6001{meter:06}_kw" for meter in range(meter_count))
    for row, values in enumerate(draw_readings(meter_count).T.tolist()):
        yield f"{1800 * row},{','.join(values)}"


def iterate_long_lines(meter_count=75):
    yield "nmi,timestamp,kwh,quality"
    for meter, values in enumerate(draw_readings(meter_count).tolist()):
        for stamp, value in zip(STAMPS, values, strict=True):
            yield f"6001{meter:06},{stamp},{value},A"


def iterate_nem12_lines(meter_count=500):
    yield "100,NEM12,202701010000,MDP,RETAILER"
    for meter, days in enumerate(draw_readings(meter_count).reshape(meter_count, -1, 48)):
        yield f"200,6001{meter:06},E1,1,E1,N1,M1,kWh,30,"
        for day, values in enumerate(days.tolist()):
            yield f"300,{START + timedelta(day):%Y%m%d},{','.join(values)},A,,,20270101000000,"
    yield "900"


def main():
    forms = {"wide": iterate_wide_lines, "long": iterate_long_lines, "NEM12": iterate_nem12_lines}
    with tempfile.TemporaryDirectory() as directory:
        for name, iterate_lines in forms.items():
            byte_count = (path := Path(directory) / "meters.csv").write_text(
                "\n".join(iterate_lines())
            )
            start_s = time.process_time()
            reading_count = read_csv_profiles(path, HOME_KEYS).power_w.size
            cpu_s = time.process_time() - start_s
            print(f"{name}: {byte_count / 1e6:.0f} MB, {reading_count:,} readings, {cpu_s:.1f} s")


if __name__ == "__main__":
    main()
