"""Rule 6 applied to models: caps that make a ledger's charges fit the next model too.

    the charges do not fit the next model -> each round fits it, and raises no limit
    the charges fit it                    -> a limit rises only as far as they still do

So a ledger that fits once fits until the activation. The ledger itself keeps every round inside the
active model. All arrays have shape (rows, holders), in the next model's order of holders.
"""

from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import Arrivals, LedgerImage, compute_total_charges
from cellvpp.leases.scaling import BoundCheck, LimitScaler
from cellvpp.numerics.arrays import BoolArray, Int32Array


class Caps(NamedTuple):
    """The most that the next round may issue."""

    defaults: Int32Array
    limits: Int32Array


class TransitionPlan(NamedTuple):
    """The caps apply only to feasible parents. Lowering the others' limits would gain nothing."""

    caps: Caps
    fits: BoolArray  # (parents,) the committed charges fit the next model
    is_feasible: BoolArray  # (parents,) so do the defaults of the unreachable holders alone


def select_horizon(image: LedgerImage, horizon: Horizon) -> LedgerImage:
    """Return `image` as if `horizon` were its shortest."""
    if horizon == Horizon.FAST or image.defaults is None or image.default_charges is None:
        return image
    limits, charges = image.defaults, image.default_charges
    if horizon == Horizon.SLOW and image.slow_limits is not None and image.slow_charges is not None:
        limits, charges = image.slow_limits, image.slow_charges
    return LedgerImage(
        limits, charges, image.retired_ceilings, image.defaults, image.default_charges
    )


def compute_fixed_charges(
    image: LedgerImage, is_reachable: BoolArray, defaults: Int32Array | int = 0
) -> Int32Array:
    """Return the charges that neither a round nor the passage of time can lower.

    A round can take a holder to zero, or to its part of `defaults` if that is negative.
    """
    default_charges = image.charges if image.default_charges is None else image.default_charges
    return np.where(is_reachable, np.minimum(defaults, 0, dtype=np.int32), default_charges)


def get_fence(image: LedgerImage) -> Int32Array:
    """Return the cap of holders that leave for another ledger: a default that can only fall."""
    return image.limits if image.defaults is None else image.defaults


def measure_departures(image: LedgerImage) -> tuple[BoolArray, Arrivals]:
    """Mark the holders whose slow leases have been waited out, and return what to reserve for all.

    A fast lease needs no wait: the destination's new head charges it for a full lifetime (rule 9).
    """
    default_charges = compute_fixed_charges(image, is_reachable=np.zeros(1, np.bool_))
    is_settled = compute_total_charges(select_horizon(image, Horizon.SLOW)) <= default_charges
    return np.asarray(is_settled.all(axis=0)), Arrivals(
        default_charges, compute_total_charges(image)
    )


def plan_transition(
    image: LedgerImage,
    desired: Caps,
    is_reachable: BoolArray,
    scaler: LimitScaler,
    evaluate_fit: BoundCheck,
) -> Generator[None, None, TransitionPlan]:
    """Lower `desired` for the round that follows the committed `image`.

    A round fits by itself, not beside slow charges. One full row of those would scale all to zero.
    """
    charges = compute_total_charges(image)
    fixed = compute_fixed_charges(image, is_reachable, desired.defaults)
    fits = evaluate_fit(charges, scaler.parents)
    yield
    is_feasible = fits.copy()
    is_feasible[~fits] = evaluate_fit(fixed, scaler.parents[~fits])
    parents = scaler.parents[is_feasible]

    defaults = np.maximum(fixed, np.where(is_reachable, desired.defaults, fixed))
    yield from scaler.scale_to_fit(fixed, defaults, parents, evaluate_fit)
    limits = np.maximum(defaults, np.where(is_reachable, desired.limits, fixed))
    yield from scaler.scale_to_fit(defaults, limits, parents, evaluate_fit)

    upper = np.maximum(charges, limits)
    yield from scaler.scale_to_fit(charges, upper, scaler.parents[fits], evaluate_fit)
    previous = image.limits if image.defaults is None else np.maximum(image.limits, image.defaults)
    np.copyto(upper, previous, where=scaler.mark_holders(scaler.parents[~fits]))
    caps = Caps(np.minimum.reduce([defaults, desired.defaults, upper]), np.minimum(limits, upper))
    return TransitionPlan(caps, fits, is_feasible)
