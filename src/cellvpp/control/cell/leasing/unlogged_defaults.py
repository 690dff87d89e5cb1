"""Charges the defaults that 0.1.0 and 0.2.0 put into manifests, and never into a log."""

import numpy as np

from cellvpp.leases.image import LedgerImage
from cellvpp.leases.ledger import Ledger
from cellvpp.model.index import ModelIndex
from cellvpp.model.register import Register


def charge_unlogged_defaults(
    ledger: Ledger, inherited: LedgerImage, index: ModelIndex, register: Register
) -> None:
    """Charge the largest default that those releases could give, until a round has logged that."""
    if index.has_unlogged_defaults and inherited.defaults is None:
        largest_kw = [[index.planning.default_export_kw], [index.planning.default_import_kw]]
        largest_w = np.rint(np.multiply(1000, largest_kw)).astype(np.int32)
        ledger.charge_reported_defaults(np.minimum(register.installed_w, largest_w))
