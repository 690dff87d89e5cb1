"""The decorator for kernels that only other kernels call."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

_Function = TypeVar("_Function", bound=Callable[..., Any])


def inner_kernel(function: _Function) -> _Function:
    """Compile `function` without Python wrappers or reference counting, so it cannot allocate.

    These kernels take tuples of many arrays. Wrappers for those dominate the compile time, and
    counting their references dominates the run time of a short call.
    """
    compile_function = numba.njit(
        error_model="numpy", no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False
    )
    return cast(_Function, compile_function(function))
