"""A model whose frames could exceed the transport's limit is refused."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model import shard_compiler
from cellvpp.model.compiler import compile_model
from cellvpp.model.index import GatewayRange
from cellvpp.model.store import MemoryStore
from cellvpp.protocol.timing import Timing

HOME_COUNT = 240
ONE_GATEWAY = [GatewayRange(0, 0, 12)]
TWO_GATEWAYS = [GatewayRange(0, 0, 6), GatewayRange(1, 6, 6)]


@pytest.mark.parametrize(
    ("name_bytes", "is_simulated", "limit_bytes_per_home"),
    [pytest.param(100, True, 100, id="register"), pytest.param(4, False, 55, id="telemetry")],
)
def test_shard_is_refused_until_its_homes_are_divided_among_gateways(
    monkeypatch, name_bytes, is_simulated, limit_bytes_per_home
):
    def compile_for(gateways):
        arguments = source, Planning(), Timing(), 1, gateways, MemoryStore()
        return compile_model(*arguments, is_simulated=is_simulated)

    grid = open_grid(GridSpec(homes=HOME_COUNT, cells=12, feeders=6)).build(range(6))
    names = np.array([b"%0*d" % (name_bytes, home) for home in range(HOME_COUNT)])
    source = StoredGrid(grid._replace(names=grid.names._replace(homes=names)))
    limit_bytes = HOME_COUNT * limit_bytes_per_home
    for name in ("MAX_FRAME_BYTES", "MAX_GATEWAY_FRAME_BYTES"):
        monkeypatch.setattr(shard_compiler, name, limit_bytes)

    with pytest.raises(InputError, match="gateway 0 has 240 homes in shard 0"):
        compile_for(ONE_GATEWAY)
    assert compile_for(TWO_GATEWAYS).shards[0].gateway_ids == (0, 1)
