"""One trial: generate a file, import it, and search for an unsafe corner in its own engine.

The module `FORMAT_files` provides `write_file(rng, directory)`, and
`open_solver(path, connection_points, rng)` for a random state that the file allows.
"""

import math
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from checks.reference.ac_corners import get_limits_w, measure_excess
from checks.reference.ac_solvers import DivergenceError

STATE_COUNT = 4
REQUEST_KW = 30  # enough for a constraint to bind
MAX_EXCESS = 5e-4  # in pu of voltage, or as a fraction of a rating
# No source tolerance, which would hide a modelling error of the same size.
DEFAULT_BOUND = Planning(source_tolerance_pu=0.0)
STATED_BOUND = Planning(source_tolerance_pu=0.0, load_kw=1.0, load_diversity_kw=0.0)


class Outcome(NamedTuple):
    seed: int
    refusal: str = ""
    has_capacity: bool = False
    excess: float = -math.inf  # infinite if a corner has no solution

    @property
    def is_unsafe(self):
        return not self.excess <= MAX_EXCESS


def run_trial(file_format, seed, output_directory=None):
    """The file is kept in `output_directory`, if there is one."""
    files, rng = import_module(f"{__package__}.{file_format}_files"), np.random.default_rng(seed)
    with TemporaryDirectory() as temporary_directory:
        path = files.write_file(rng, Path(output_directory or temporary_directory))
        try:
            study = study_file(path, STATED_BOUND if seed % 2 else DEFAULT_BOUND)
        except InputError as error:
            return Outcome(seed, refusal=str(error))
        if not get_limits_w(study).any():
            return Outcome(seed)
        homes = study.source.names.homes.tolist()
        try:
            solvers = (files.open_solver(path, homes, rng) for _ in range(STATE_COUNT))
            excess = max(measure_excess(solver, study)[1] for solver in solvers)
        except DivergenceError:
            excess = math.inf
    return Outcome(seed, has_capacity=True, excess=float(excess))


def study_file(path, planning):
    return study_network(path, export_kw=REQUEST_KW, import_kw=REQUEST_KW, planning=planning)
