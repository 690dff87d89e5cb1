"""The small networks on which the lease rules are checked. Units are arbitrary."""

from dataclasses import replace

from cellvpp.leases.image import NO_CEILING
from tests.lease_model.tier import Configuration


def check_cell_fit(limits, grant):
    """Homes have (export limit,). A grant is (export budget, voltage rise that its band allows).

    The home at index `i` raises the voltage at the end of the line by `i + 1` for each unit.
    """
    budget, allowed_rise = grant
    rise = sum(distance * export for distance, (export,) in enumerate(limits, start=1))
    return sum(export for (export,) in limits) <= budget and rise <= allowed_rise


def check_feeder_fit(limits, grant):
    """Cells have (export budget, negated band maximum). The grant is (rating,).

    The cells share one bus, whose voltage is the sum of their budgets.
    """
    total = sum(budget for budget, _ in limits)
    return total <= grant[0] and all(total <= -negated_maximum for _, negated_maximum in limits)


CELL = Configuration(
    defaults=((1,), (1,)),
    demands=(((2,), (0,)), ((0,), (2,)), ((2,), (2,))),
    default_grant=(2, 3),
    grants=((3, 6), (4, 6)),
    check_fit=check_cell_fit,
    has_leased_parent=True,
)

# Cell 0 asks for a band that is narrower than cell 1's growth would leave.
FEEDER = Configuration(
    defaults=((1, -4), (1, -4)),
    demands=(((2, -3), (0, -9)), ((0, -9), (2, -4)), ((2, -4), (2, -4))),
    default_grant=(3,),
    grants=((3,), (4,)),
    check_fit=check_feeder_fit,
    has_leased_parent=False,
)

NARROW_DEFAULTS = replace(FEEDER, defaults=((1, -2), (1, -2)))

# Home 0 may be capped below its default, and released again. Home 1 could use that default.
CEILINGS = replace(
    CELL,
    demands=(((2,), (0,)), ((2,), (3,))),
    ceilings=(((0,), (NO_CEILING,)), ((NO_CEILING,), (NO_CEILING,))),
)

CONFIGURATIONS = {
    "cell": CELL,
    "feeder": FEEDER,
    "feeder-narrow-defaults": NARROW_DEFAULTS,
    "cell-bands": replace(CELL, grants=((3, 6), (4, 4), (4, 6))),
    "cell-ceilings": CEILINGS,
    "cell-long-leases": replace(CELL, lease_ticks=2, grant_ticks=(2, 3)),
}
