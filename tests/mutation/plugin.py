"""A pytest plugin that imports the mutant named by `CELLVPP_MUTANT`. It changes no file."""

import os
import re
import sys
from importlib.machinery import PathFinder, SourceFileLoader

from tests.mutation.mutants import MUTANTS

MUTANT = MUTANTS[os.environ["CELLVPP_MUTANT"]]


class MutantLoader(SourceFileLoader):
    def get_code(self, fullname):
        source = self.get_source(fullname)
        if (count := source.count(MUTANT.original)) != 1:
            raise ImportError(f"{fullname} has {MUTANT.original!r} {count} times, expected once")
        if MUTANT.is_in_kernel:
            # Otherwise Numba would load the original from its cache, or store the mutant there.
            source = re.sub(r"@\w*kernel\n", "@__import__('numba').njit\n", source)
        return compile(source.replace(MUTANT.original, MUTANT.replacement), self.path, "exec")


class MutantFinder:
    def find_spec(self, fullname, path, target=None):
        if fullname != f"cellvpp.{MUTANT.module}":
            return None
        spec = PathFinder.find_spec(fullname, path)
        spec.loader = MutantLoader(fullname, spec.origin)
        return spec


sys.meta_path.insert(0, MutantFinder())
