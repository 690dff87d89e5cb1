"""Time and size of a compiled model: its first version, loading a shard, and a changed version."""

import argparse
import resource
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from cellvpp.control.shard_model import load_shard_model
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.assembly import build_models
from cellvpp.model.compiler import compile_model, compile_next_version, export_grid
from cellvpp.model.index import GatewayRange, save_index
from cellvpp.model.parallel import choose_job_mapper
from cellvpp.model.sharding import choose_shard_count
from cellvpp.protocol.timing import Timing


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    started_s = time.perf_counter()
    yield
    print(f"{label}: {time.perf_counter() - started_s:.3f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=3_000_000)
    parser.add_argument("--phases", type=int, default=1)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--new-solar-systems", type=int, default=1000, help="0 skips version 2")
    options = parser.parse_args()
    source = open_grid(
        GridSpec(homes=options.homes, phases=options.phases, seed=options.seed, size_skew=1.0)
    )
    layout, settings = source.layout, (Planning(), Timing())
    gateways = [GatewayRange(0, 0, len(layout.device_counts))]
    shard_count = choose_shard_count(layout, options.phases, 3)
    mapper = choose_job_mapper(layout, options.phases)
    with tempfile.TemporaryDirectory() as directory:
        store = DirectoryStore(Path(directory))
        with print_duration(f"compile {shard_count} shards"):
            index = compile_model(source, *settings, shard_count, gateways, store, map_jobs=mapper)
        total_bytes = sum(path.stat().st_size for path in store.path.iterdir())
        index_bytes = len(store.read(save_index(store, index)))
        print(f"bundles: {total_bytes / 1e6:.1f} MB; index: {index_bytes / 1e6:.2f} MB")
        for _ in range(3):
            with print_duration(f"load a shard of {len(index.shards[0].homes):,} homes"):
                load_shard_model(index, 0, store)
            with print_duration("generate and build it instead"):
                build_models(source.build(range(len(index.shards[0].feeders))), index.planning)
        if options.new_solar_systems:
            grid = export_grid(index, store).grid
            candidates = np.flatnonzero(grid.homes.solar_w == 0)
            homes = np.random.default_rng(0).choice(candidates, options.new_solar_systems)
            grid.homes.solar_w[homes] = 5000
            with print_duration("compile version 2"):
                compile_next_version(
                    index, StoredGrid(grid), *settings, gateways, store, map_jobs=mapper
                )
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")


if __name__ == "__main__":
    main()
