"""The decorator for compiled kernels. It stands apart because importing Numba is slow."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.core.compiler import Compiler

from cellvpp.numerics.kernel_cache import LOCATOR_CLASSES

_Function = TypeVar("_Function", bound=Callable[..., Any])

_INNER_OPTIONS = {
    "error_model": "numpy",
    "no_cpython_wrapper": True,
    "no_cfunc_wrapper": True,
    "_nrt": False,
}


def kernel(function: _Function) -> _Function:
    """Compile `function` with Numba on first use, and cache the machine code on disk."""
    return _compile_cached(function)


def inner_kernel(function: _Function) -> _Function:
    """Compile a function that only kernels call, and that allocates nothing.

    It gets no Python wrappers, which dominate the compile time for tuples of many arrays, and no
    reference counting, which dominates a short call and prevents vectorisation.
    """
    return cast(_Function, numba.njit(**_INNER_OPTIONS)(function))


def allocating_kernel(function: _Function) -> _Function:
    """Compile an `inner_kernel` with reference counting, so that it may allocate arrays."""
    return cast(_Function, numba.njit(**_INNER_OPTIONS | {"_nrt": True})(function))


def inline_kernel(function: _Function) -> _Function:
    """Compile an `inner_kernel` that is always inlined, so that the calling loop can vectorise."""
    return cast(_Function, numba.njit(forceinline=True, **_INNER_OPTIONS)(function))


def borrowing_kernel(function: _Function) -> _Function:
    """Compile a `kernel` without reference counting, so it allocates and returns no array.

    Only such a kernel may call an `inner_kernel` that returns views: a counting caller would
    release references that the callee never took.
    """
    return _compile_cached(function, _nrt=False)


def noalias_kernel(function: _Function) -> _Function:
    """Compile a `borrowing_kernel` whose caller guarantees that no output overlaps another array.

    LLVM otherwise checks each pair of arrays at run time, and does not vectorise a loop with many.
    """
    return _compile_cached(function, _nrt=False, pipeline_class=_NoAliasCompiler)


class _NoAliasCompiler(Compiler):  # type: ignore[misc]
    def define_pipelines(self) -> Any:
        self.state.flags.noalias = True
        return super().define_pipelines()


def _compile_cached(function: _Function, **options: object) -> _Function:
    # The setting is global, and other libraries in this process must keep their own.
    previous_classes = numba.config.CACHE_LOCATOR_CLASSES
    numba.config.CACHE_LOCATOR_CLASSES = LOCATOR_CLASSES
    try:
        compile_function = numba.njit(cache=True, nogil=True, error_model="numpy", **options)
        return cast(_Function, compile_function(function))
    finally:
        numba.config.CACHE_LOCATOR_CLASSES = previous_classes
