"""Gives the processes of one machine cores of their own, where there are enough.

Linux tends to run a process that a loopback message wakes on the sender's core. A dispatch wakes
them all at once, and they would then run one after another beside idle cores.
"""

import os
import sys
from collections.abc import Sequence
from itertools import accumulate, pairwise


def divide_cores(minimum_counts: Sequence[int]) -> list[list[int]]:
    """Divide this process's cores in proportion to `minimum_counts`, or give none if too few."""
    cores = sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else []
    required_count = sum(minimum_counts)
    usable_count = len(cores) if len(cores) >= required_count else 0
    totals = accumulate(minimum_counts, initial=0)
    bounds = (total * usable_count // required_count for total in totals)
    return [cores[start:stop] for start, stop in pairwise(bounds)]


def pin_process(pid: int, cores: Sequence[int]) -> None:
    """Restrict `pid`, and the threads that it starts later, to `cores` unless that is empty."""
    if sys.platform == "linux" and cores:
        os.sched_setaffinity(pid, cores)
