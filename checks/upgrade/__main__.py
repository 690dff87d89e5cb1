"""Upgrade a running cluster of 0.3.0 to this checkout. One case takes about 15 minutes.

    python -m checks.upgrade OLD_VENV/bin/python checks/upgrade/cases/balanced.toml OUTPUT

The earlier release's fleet runs through the upgrade, so its homes keep their leases and defaults.
"""

import argparse
import sys
from pathlib import Path

from checks.upgrade.cluster import Cluster
from checks.upgrade.procedure import check_upgrade
from checks.upgrade.workload import run_workload

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("old_python")
parser.add_argument("case", type=Path)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--first-port", type=int, default=21100)
arguments = parser.parse_args()
arguments.output_directory.mkdir(parents=True)
with Cluster(arguments.output_directory, arguments.old_python) as cluster:
    run_workload(cluster, arguments.case, arguments.first_port)
    failures = check_upgrade(cluster)
sys.exit("\n".join(failures) or None)
