import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import build_network, get_branches, sum_subtrees
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec

SPEC = GridSpec(seed=8, homes=1200, cells=6, feeders=3, phases=3)


def measure_sensitivities(lv, cell):
    network = build_network(lv, None, np.ones(6), Planning())
    homes = slice(*lv.connection_start[cell : cell + 2])
    assert set(lv.connection_phases[homes]) == {1, 2, 4}
    branches = get_branches(network, cell)
    is_on_path = np.equal.outer(np.arange(len(branches)), lv.connection_bus[homes])
    sum_subtrees(np.int32([0, len(branches)]), np.int32(branches["parent"]), is_on_path[None])
    phases = lv.connection_phases[homes] // 2
    resistance_pu = branches["resistance_pu"][:, phases[:, None], network.connection_set[homes]]
    rise_v_per_kw = 230e3 * np.einsum("bi,bj,bij->ij", is_on_path, is_on_path, resistance_pu)
    coupling = -rise_v_per_kw.clip(max=0).sum() / rise_v_per_kw.clip(min=0).sum()
    return np.median(rise_v_per_kw.diagonal()), (rise_v_per_kw < 0).mean(), coupling


def test_median_cell_has_sensitivities_in_the_range_of_public_networks():
    lv = open_grid(SPEC).build(range(3)).lv
    figures = [measure_sensitivities(lv, cell) for cell in range(6)]
    own_rise_v_per_kw, negative_fraction, coupling = np.median(figures, axis=0)
    assert 0.33 < own_rise_v_per_kw < 0.83
    assert 0.31 < negative_fraction < 0.67
    assert 0.18 < coupling < 0.46


def test_feeder_is_the_same_in_any_range():
    source = open_grid(SPEC)
    whole, last = source.build(range(3)).lv, source.build(range(2, 3)).lv
    for name in ("connection_phases", "resistance_pu", "reactance_pu"):
        part = getattr(last, name)
        np.testing.assert_array_equal(getattr(whole, name)[-len(part) :], part)


@pytest.mark.parametrize(
    ("keys", "message"),
    [({"phases": 2}, "must be 1 or 3"), ({"phases": 3, "network": "a.dss"}, "cannot be combined")],
)
def test_invalid_phase_count_is_refused(keys, message):
    with pytest.raises(InputError, match=message):
        GridSpec(**keys)
