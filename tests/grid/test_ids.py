import numpy as np
import pytest

from cellvpp.grid.ids import ABSENT, IdList


@pytest.mark.parametrize("seed", range(20))
def test_id_list_behaves_like_a_list(seed):
    rng = np.random.default_rng(seed)
    runs = np.split(np.arange(60, dtype=np.int32), np.unique(rng.integers(1, 60, 12)))
    parts = [runs[run] for run in rng.permutation(len(runs))[: rng.integers(1, len(runs))]]
    expected = np.concatenate(parts).tolist()
    for ids in (
        IdList.from_array(np.concatenate(parts)),
        IdList.concatenate(list(map(IdList.from_array, parts))),
    ):
        assert len(ids.first_id) <= len(parts)
        assert list(ids) == [ids[position] for position in range(len(ids))] == expected
        assert (ids[-1], ids[1:4]) == (expected[-1], expected[1:4])
        assert ids.find_positions(np.arange(-1, 62)).tolist() == [
            expected.index(value) if value in expected else ABSENT for value in range(-1, 62)
        ]


@pytest.mark.parametrize("element_id", [-1, 4, 8, 2**32 + 5, 2**70])
def test_absent_id_has_no_position(element_id):
    with pytest.raises(ValueError, match="not in the list"):
        IdList.from_range(5, 8).index(element_id)
