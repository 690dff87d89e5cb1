"""`cellvpp seeds`."""

import multiprocessing
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated

import typer

from cellvpp.cli.progress import show_progress
from cellvpp.errors import InputError
from cellvpp.simulator.live.sizing import measure_machine
from cellvpp.simulator.virtual.seeds.coverage import COUNTER_NAMES
from cellvpp.simulator.virtual.seeds.runner import SeedResult, run_seed


def run_command(
    count: Annotated[int, typer.Option(min=1, max=10**6, help="How many seeds to run.")] = 100,
    first: Annotated[int, typer.Option(min=0, max=2**62, help="The first seed.")] = 0,
    jobs: Annotated[
        int | None,
        typer.Option(min=1, max=1024, help="Worker processes.", show_default="one per core"),
    ] = None,
    trace: Annotated[bool, typer.Option(help="Print every fault and message of one seed.")] = False,
    basic: Annotated[
        bool, typer.Option("--basic", help="Only balanced grids and ideal devices, by day.")
    ] = False,
    reserve: Annotated[
        bool, typer.Option(help="Without the reserve for load steps, envelopes reach the limits.")
    ] = True,
    blocks: Annotated[
        bool, typer.Option(help="Add a scheduled block to a third of the seeds.")
    ] = True,
    resources: Annotated[
        bool, typer.Option("--resources", help="Split each grid of two feeders into two resources.")
    ] = False,
    variants: Annotated[
        bool,
        typer.Option(
            "--variants",
            help="Also draw imported networks, measured_state = false and changes of timing.",
        ),
    ] = False,
) -> None:
    """Check the four promises under random faults in virtual time. A seed replays exactly."""
    if trace and count != 1:
        raise InputError(f"--trace needs --count 1, not {count}")
    start_s = time.perf_counter()
    run_trial = partial(
        run_seed,
        is_basic=basic,
        has_reserve=reserve,
        has_blocks=blocks,
        has_resources=resources,
        has_variants=variants,
    )
    flag = " --basic" * basic + " --no-reserve" * (not reserve) + " --no-blocks" * (not blocks)
    flag += " --resources" * resources + " --variants" * variants
    # The first seed runs here, so that the workers find most kernels compiled.
    results = [run_trial(first, write_trace=typer.echo if trace else None)]
    _print_failures(results[0])
    if seeds := range(first + 1, first + count):
        worker_count = min(jobs or measure_machine().core_count, len(seeds))
        with (
            ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as pool,
            show_progress("Seeds", len(seeds)) as advance,
        ):
            for result in pool.map(run_trial, seeds):
                advance()
                results.append(result)
                _print_failures(result)
    _print_coverage(results)
    failed_seeds = sorted(result.seed for result in results if result.failures)
    elapsed_s = time.perf_counter() - start_s
    typer.echo(f"{count - len(failed_seeds):,} of {count:,} seeds passed in {elapsed_s:.0f} s.")
    if failed_seeds:
        typer.echo(f"Replay: cellvpp seeds --first {failed_seeds[0]} --count 1 --trace{flag}")
        raise typer.Exit(1)
    typer.echo(f"Next: cellvpp seeds --first {first + count} --count 10000{flag}")


def _print_failures(result: SeedResult) -> None:
    for failure in result.failures:
        typer.echo(f"seed {result.seed}: {failure}")


def _print_coverage(results: Iterable[SeedResult]) -> None:
    seed_counts = Counter(name for result in results for name in result.counters)
    typer.echo("Seeds that reached each state:")
    for name in COUNTER_NAMES:
        typer.echo(f"{seed_counts[name]:10,}  {name}")
