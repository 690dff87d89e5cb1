"""Keeps the LLVM bitcode of cached kernels compressed until the compiler needs it.

Numba parses the bitcode of each kernel that it loads, in case another kernel is compiled with it.
A node's modules take 55 MB, and it compiles nothing once the cache is filled.
"""

from typing import Any, Final

import zstandard
from llvmlite import binding
from numba.core.codegen import CPUCodeLibrary, JITCodeLibrary

_BITCODE_ATTRIBUTE: Final = "_compressed_bitcode"


def compress_cached_bitcode() -> None:
    """Apply to the kernels that this process loads from now on."""
    library_type: Any = JITCodeLibrary
    library_type._unserialize = classmethod(_load_library)
    library_type._get_module_for_linking = _get_module_for_linking


def _load_library(library_type: Any, codegen: Any, state: tuple[str, str, Any]) -> Any:
    base_type: Any = CPUCodeLibrary
    library = base_type._unserialize.__func__(library_type, codegen, state)
    _, kind, data = state
    if kind == "object":
        _, bitcode = data
        setattr(library, _BITCODE_ATTRIBUTE, zstandard.compress(bitcode, 1))
        library._shared_module = None
    return library


def _get_module_for_linking(library: Any) -> Any:
    if compressed := vars(library).pop(_BITCODE_ATTRIBUTE, None):
        library._shared_module = binding.parse_bitcode(zstandard.decompress(compressed))
    base_type: Any = CPUCodeLibrary
    return base_type._get_module_for_linking(library)
