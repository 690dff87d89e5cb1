"""`cellvpp dispatch`: post a target, once or repeatedly."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Annotated, Final

import msgspec
import typer

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.cli.api_client import (
    DataDirectory,
    Resource,
    exit_after_effect,
    report_error_after_effect,
    run_with_client,
)
from cellvpp.cli.output import format_report, print_next_command
from cellvpp.errors import InputError
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Report
from cellvpp.runtime.clock import read_monotonic_s

RENEWAL_INTERVAL_S: Final = 4.0


def run_command(
    data_directory: DataDirectory,
    export_change_mw: Annotated[
        float | None, typer.Option(help="Change from the baseline. Export is positive.")
    ] = None,
    net_export_mw: Annotated[
        float | None, typer.Option(help="Absolute net export, instead of a change.")
    ] = None,
    resource: Resource = DEFAULT_RESOURCE,
    hold_s: Annotated[
        float, typer.Option(help="Renew the target every 4 s for this long; inf until Ctrl-C.")
    ] = 0.0,
    needs_final: Annotated[
        bool, typer.Option("--final", help="Then wait for each interval's final value.")
    ] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print reports as JSON lines.")] = False,
) -> None:
    """Post a target to a running cluster and print the report."""
    if (export_change_mw is None) == (net_export_mw is None):
        raise InputError("exactly one of --export-change-mw and --net-export-mw is required")
    if not hold_s >= 0:
        raise InputError(f"--hold-s must be at least 0, got {hold_s}")

    sequences: list[int] = []

    def print_report(report: Report, text: str) -> None:
        line = f"Dispatch {report.sequence}: {text}"
        typer.echo(msgspec.json.encode(report).decode() if as_json else line)

    async def post_target(client: Client) -> None:
        report = await client.post_target(
            export_change_mw, net_export_mw=net_export_mw, resource=resource
        )
        text = format_report(report, report.latency_ms)
        print_report(report, f"{text}  (valid for {report.valid_for_s:g} s)")
        if needs_final:
            sequences.append(report.sequence)

    async def run_dispatches(client: Client) -> None:
        await hold_target(lambda: post_target(client), hold_s)
        with report_error_after_effect("the targets were dispatched"):
            for sequence in sequences:
                report = await client.wait_for_final(sequence)
                print_report(report, _format_final(report))

    run_with_client(data_directory, run_dispatches)
    if not as_json:
        print_next_command("status", "--data-dir", data_directory)


def _format_final(report: Report) -> str:
    low_mw, high_mw = report.final_range_mw or (math.nan, math.nan)
    return f"final {report.final_mw:+,.4f} MW, between {low_mw:+,.4f} and {high_mw:+,.4f}"


async def hold_target(post_target: Callable[[], Awaitable[None]], hold_s: float) -> None:
    """Post every `RENEWAL_INTERVAL_S` for `hold_s`. An outage raises only in the last post."""
    started_at_s = read_monotonic_s()
    next_offset_s, may_have_dispatched = 0.0, False
    while True:
        next_offset_s, failure = next_offset_s + RENEWAL_INTERVAL_S, None
        try:
            await post_target()
            may_have_dispatched = True
        except ApiError as error:
            if may_have_dispatched and not error.is_retryable:
                exit_after_effect(error, "the hold has ended early")
            if next_offset_s >= hold_s or not error.is_retryable:
                raise
            may_have_dispatched |= error.is_outcome_unknown
            failure = error
            typer.echo(f"warning: {error.describe_failure()}", err=True)
        if next_offset_s >= hold_s:
            return
        elapsed_s = read_monotonic_s() - started_at_s
        next_offset_s = max(next_offset_s, elapsed_s)
        await asyncio.sleep(next_offset_s - elapsed_s)
        if read_monotonic_s() - started_at_s >= hold_s:  # after a slow post, a pause or a suspend
            if failure:
                raise failure
            return
