"""`cellvpp export`: a running cluster's reports as a CSV file."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Final

import typer

from cellvpp.api.client import Client
from cellvpp.api.report_csv import CSV_HEADER, format_csv_rows
from cellvpp.cli.api_client import DataDirectory, Resource, run_with_client
from cellvpp.cli.output import print_next_command
from cellvpp.errors import InputError
from cellvpp.protocol.schedule import DEFAULT_RESOURCE

_TIME_HELP: Final = "ISO 8601; UTC unless it has an offset."


def parse_timestamp(text: str) -> datetime:
    timestamp = datetime.fromisoformat(text)
    return timestamp if timestamp.tzinfo else timestamp.replace(tzinfo=UTC)


Timestamp = Annotated[
    datetime | None, typer.Option(parser=parse_timestamp, metavar="TIME", help=_TIME_HELP)
]


@contextmanager
def stage_output(output_path: Path, option: str = "--output") -> Iterator[Path]:
    """Yield a temporary path, which replaces `output_path` unless the block raises.

    A pipe or a character device, such as /dev/stdout, cannot be replaced, so it is yielded itself.
    """
    is_stream = output_path.is_fifo() or output_path.is_char_device()
    if output_path.exists() and not (is_stream or output_path.is_file()):
        raise InputError(f"{option} {output_path} is not a regular file")
    try:
        if is_stream:
            yield output_path
            return
        with tempfile.TemporaryDirectory(dir=output_path.resolve().parent) as staging_directory:
            yield (staging_path := Path(staging_directory, "output.csv"))
            staging_path.replace(output_path.resolve())
    except OSError as error:
        raise InputError(f"cannot write {option} {output_path}: {error.strerror}") from error


def run_command(
    data_directory: DataDirectory,
    output_path: Annotated[Path, typer.Option("--output", help="The CSV file to write.")],
    since: Timestamp = None,
    until: Timestamp = None,
    resource: Resource = DEFAULT_RESOURCE,
) -> None:
    """Write a running cluster's reports, from --since and before --until, to a CSV file."""

    async def write_reports(client: Client, path: Path) -> int:
        report_count = 0
        with path.open("w", encoding="utf-8", newline="") as file:
            file.write(CSV_HEADER)
            async for report in client.iterate_reports(since, until, resource):
                file.write(format_csv_rows([report]))
                report_count += 1
        return report_count

    with stage_output(output_path) as path:
        count = run_with_client(data_directory, lambda client: write_reports(client, path))
    typer.echo(f"Wrote {count:,} reports to {output_path}")
    print_next_command("status", "--data-dir", data_directory)
