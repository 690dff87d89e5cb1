"""Runs the floor, the peers and every cluster case in turn, on one seed."""

import argparse
import subprocess
import sys
import time

from benchmarks.cluster import CASES

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", default=str(int(time.time()) % 10**6))
parser.add_argument(
    "--cases", nargs="*", choices=CASES, default=[name for name in CASES if name != "hour"]
)
options = parser.parse_args()
commands = [
    ["floor"],
    ["etcd_peer"],
    *(["cluster", case, "--seed", options.seed] for case in options.cases),
    ["stages", "--seed", options.seed],
]
for module, *arguments in commands:
    print(f"\n$ python -m benchmarks.{module}", *arguments, flush=True)
    subprocess.run([sys.executable, "-m", f"benchmarks.{module}", *arguments], check=True)
