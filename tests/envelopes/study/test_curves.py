"""A study marks the homes whose standard volt-var curve is unsafe inside its limits."""

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.default_box import check_default_box
from cellvpp.audit.network.feeder import Feeder
from cellvpp.envelopes.study import DEFAULT_PLANNING, UNSAFE_CURVE_WARNING, study_network
from cellvpp.grid.model import Homes
from cellvpp.simulator.fleet.shard import derive_network_limits
from checks.reference.ac_corners import get_limits_w
from tests.grid.support import EXAMPLE_DIRECTORY
from tests.model.networks import write_tables

PLANNING = replace(DEFAULT_PLANNING, load_kw=0.5, load_diversity_kw=0.0)


def audit_limits(study, has_curve):
    """Return the failures of the study's box, with 10 kW of devices at each home."""
    rating_w = np.full(len(study.envelopes), 10_000, np.int32)
    grid = study.source.grid._replace(homes=Homes(rating_w, 0 * rating_w, 0 * rating_w, rating_w))
    limits, limits_w = derive_network_limits(grid, study.planning), np.int32(get_limits_w(study))
    box = Box.from_ratings(grid, limits_w)._replace(curve_va=np.float32(rating_w * has_curve))
    steps = check_default_box(Feeder(grid, 0, True), limits, box, "limits")
    return [failure.detail for failure in steps if failure]


def test_curves_that_would_overload_the_transformer_are_marked(tmp_path):
    feeders = {"north": {"mill": [f"home-{index}" for index in range(30)]}}
    planning = replace(PLANNING, source_voltage_pu=(1.07, 1.07))

    study = study_network(write_tables(tmp_path, feeders), planning=planning)

    is_marked = np.array([each.warning == UNSAFE_CURVE_WARNING for each in study.envelopes])
    assert "of its rating" in audit_limits(study, np.ones_like(is_marked))[0]
    assert audit_limits(study, ~is_marked) == []
    assert any("only if its volt-var curve is disabled: home-" in note for note in study.notes)


def test_safe_curves_are_not_marked():
    study = study_network(EXAMPLE_DIRECTORY, planning=PLANNING)

    assert not any(each.warning for each in study.envelopes)
    assert audit_limits(study, np.ones(len(study.envelopes), np.bool_)) == []
