"""The default grants and the slow grants that a shard's cells ask their feeders for."""

from collections import defaultdict
from functools import cache, partial

import numpy as np

from cellvpp.arrays import Int32Array
from cellvpp.control.cell.leasing.fit_cache import FitCache
from cellvpp.control.cell.measured_state import MeasuredState
from cellvpp.leases.horizons import Horizon


class GrantNeeds:
    """Fast grants are sized from curves. These are the least grants of known limits."""

    def __init__(self, measured: MeasuredState) -> None:
        model = measured.get_model(Horizon.DEFAULT)
        self._get_default_cache = cache(partial(measured.create_fit_cache, Horizon.DEFAULT))
        self._caches: dict[str, FitCache] = defaultdict(
            partial(measured.create_fit_cache, Horizon.SLOW)
        )
        self._default_charges_w = model.default_limits_w
        self._default_grants = model.default_grants

    def compute_default_grants(self, charges_w: Int32Array) -> Int32Array:
        """Return the least grants of `Ledger.default_charges`, at no cost while unchanged."""
        if charges_w is not self._default_charges_w:
            if not np.array_equal(charges_w, self._default_charges_w):
                self._default_grants = self._get_default_cache().compute_least_grants(charges_w)
            self._default_charges_w = charges_w
        return self._default_grants

    def compute_slow_grants(
        self, charges_w: Int32Array, desired_w: Int32Array, fast_grants: Int32Array
    ) -> Int32Array:
        """Return grants that cover the slow charges, and their growth within `fast_grants`.

        A grant below the charges would free nothing, and stop all growth until the homes poll.
        """
        charged = self._caches["charges"].compute_least_grants(charges_w)
        grown = self._caches["growth"].compute_least_grants(np.maximum(charges_w, desired_w))
        return np.maximum(charged, np.minimum(grown, fast_grants))
