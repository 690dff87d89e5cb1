"""The small networks on which the lease rules are checked. Units are arbitrary."""

from dataclasses import replace

import numpy as np

from tests.lease_model.rows import Rows
from tests.lease_model.tier import Configuration


def compute_least_grant(limits):
    """Homes have (export limit,). A grant is (export budget, voltage rise that it leaves).

    The home at index `i` raises the voltage at the end of the line by `i + 1` for each unit.
    """
    rise = sum(distance * export for distance, (export,) in enumerate(limits, start=1))
    return sum(export for (export,) in limits), rise


def check_cell_fit(limits, grant):
    budget, rise = compute_least_grant(limits)
    return budget <= grant[0] and rise <= grant[1]


def limit_cell_round(proposal, grant, _default_charges):
    count = len(proposal.is_leased)
    return Rows(((1,) * count, tuple(range(1, count + 1))), grant).limit_proposal(proposal)[None]


def limit_feeder_round(proposal, grant, default_charges):
    """Budgets grow only inside every live allowance, and an allowance covers every live budget."""
    (budgets, allowances), defaults, charges, previous, _ = proposal
    floors = np.maximum(defaults, default_charges)[0]
    budgets = Rows(((1, 1),), grant).reduce_limits([floors], np.maximum(budgets, floors))
    room = min(grant[0], -allowances.max(), -charges[1].max())
    budgets = Rows(((1, 1),), (room,)).limit_growth(charges[0], previous[0], budgets)
    return np.int32([budgets, np.minimum(allowances, -np.maximum(budgets, charges[0]).sum())])


def check_feeder_fit(limits, grant):
    """Cells have (export budget, negated voltage allowance). The grant is (rating,).

    The cells share one bus, whose voltage is the sum of their budgets.
    """
    total = sum(budget for budget, _ in limits)
    return total <= grant[0] and all(total <= -negated_maximum for _, negated_maximum in limits)


CELL = Configuration(
    defaults=((1,), (1,)),
    demands=(((2,), (0,)), ((0,), (2,)), ((2,), (2,))),
    default_grant=(2, 3),
    grants=((3, 6), (4, 6)),
    evaluate_fit=check_cell_fit,
    limit_round=limit_cell_round,
    compute_least_grant=compute_least_grant,
)

# Cell 0 asks for an allowance that is smaller than cell 1's growth would leave.
FEEDER = Configuration(
    defaults=((1, -4), (1, -4)),
    demands=(((2, -3), (0, -9)), ((0, -9), (2, -4)), ((2, -4), (2, -4))),
    default_grant=(3,),
    grants=((3,), (4,)),
    evaluate_fit=check_feeder_fit,
    limit_round=limit_feeder_round,
)

NARROW_DEFAULTS = replace(FEEDER, defaults=((1, -2), (1, -2)))

# A grant that is smaller than the defaults lowers them, and the next one restores them.
LOWERED_DEFAULTS = replace(CELL, demands=CELL.demands[:2], grants=((0, 0), (3, 6)))

# A default moves between the homes, or leaves the cell with part of its default grant.
CELL_DEFAULTS = replace(
    CELL,
    demands=(((0,), (0,)), ((2,), (2,))),
    target_defaults=(((1,), (1,)), ((0,), (2,)), ((0,), (1,))),
    default_grants=((2, 4), (1, 2)),
    grants=((1, 2), (3, 6)),
)

# Home 0 is polled, and home 1 is direct.
CELL_CLASSES = replace(
    CELL,
    slow_holders=(True, False),
    slow_extra_ticks=1,
)

FEEDER_DEFAULTS = replace(
    FEEDER,
    demands=FEEDER.demands[:2],
    target_defaults=(((2, -4), (1, -4)), ((1, -4), (2, -4))),
)

FEEDER_CLASSES = replace(
    FEEDER,
    slow_holders=(True, False),
    slow_extra_ticks=1,
)

EXTENDED = replace(
    CELL,
    demands=CELL.demands[:2],
    grants=CELL.grants[:1],
    lease_ticks=2,
    extension_ticks=1,
    grant_ticks=(3,),
)

CONFIGURATIONS = {
    "cell": replace(CELL, has_rounds_without_grant=True),
    "feeder": FEEDER,
    "feeder-narrow-defaults": NARROW_DEFAULTS,
    "cell-bands": replace(CELL, grants=((3, 6), (4, 4), (4, 6))),
    "cell-lowered-defaults": LOWERED_DEFAULTS,
    "cell-long-leases": replace(CELL, lease_ticks=2, grant_ticks=(2, 3)),
    "cell-extensions": replace(EXTENDED, max_round_count=2),
    "cell-merged-slots": replace(
        CELL, demands=(((3,), (1,)), ((2,), (2,)), ((1,), (3,))), grants=((4, 7),), slot_count=2
    ),
    "cell-defaults": replace(CELL_DEFAULTS, has_rounds_without_grant=True),
    "cell-classes": CELL_CLASSES,
    "feeder-defaults": replace(FEEDER_DEFAULTS, max_round_count=2),
    "feeder-classes": replace(FEEDER_CLASSES, max_round_count=2),
    "cell-defaults-and-classes": replace(
        CELL_DEFAULTS,
        slow_holders=(True, False),
        slow_extra_ticks=1,
        max_round_count=2,
    ),
    "feeder-defaults-and-classes": replace(
        FEEDER_CLASSES, target_defaults=FEEDER_DEFAULTS.target_defaults, max_round_count=1
    ),
}
