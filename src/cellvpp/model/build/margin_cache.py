"""Reuses the calibration of three-phase cells between model versions.

Calibration is nearly all of a three-phase shard's compile time, and depends on one cell alone.
"""

from collections.abc import Callable
from typing import Final

import numpy as np
import xxhash

from cellvpp.arrays import Float32Array, Float64Array, UInt8Array
from cellvpp.codec import ENCODER, create_decoder
from cellvpp.envelopes.safety.network import Network, get_branches
from cellvpp.grid.model import Forest
from cellvpp.grid.selection import select_tree
from cellvpp.model.container import encode_container

# What a calibration writes: the margins, the first branch's deviation, and the ratings.
_Margins = tuple[Float64Array, Float32Array, Float32Array]
_DECODER: Final = create_decoder(dict[bytes, _Margins])


class MarginCache:
    """The results of one build by the digest of their inputs, and those of a `previous` build."""

    def __init__(self, previous: UInt8Array | None = None) -> None:
        self._previous = {} if previous is None else _DECODER.decode(previous.data)
        self._current: dict[bytes, _Margins] = {}

    def calibrate_cell(
        self, forest: Forest, network: Network, cell: int, settings: object, fit: Callable[[], None]
    ) -> None:
        """Call `fit`, or restore its result. `settings` holds its inputs other than the cell."""
        branches, margin = get_branches(network, cell), network.unbalance_margin[cell]
        key = xxhash.xxh3_128_digest(
            encode_container((select_tree(forest, cell), branches.tobytes(), settings))
        )
        deviation, rating_va = branches["deviation"][0], branches["rating_va"]
        if stored := self._current.get(key) or self._previous.get(key):
            margin[:], deviation[:], rating_va[:] = stored
        else:
            fit()
        self._current[key] = margin.copy(), deviation.copy(), rating_va.copy()

    def encode_results(self) -> UInt8Array:
        return np.frombuffer(ENCODER.encode(dict(sorted(self._current.items()))), np.uint8)
