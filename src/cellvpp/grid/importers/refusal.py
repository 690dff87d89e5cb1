"""The error that refuses an import: its causes in groups, with a few names for each."""

import tempfile
from typing import Final

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Findings

MAX_NAME_COUNT: Final = 3  # shown for each cause or note
_MAX_CAUSE_COUNT: Final = 15
_MAX_LINE_LENGTH: Final = 600


def build_refusal(heading: str, findings: Findings, *hints: str) -> InputError:
    """Return the error. If it omits any of `findings`, write them all to a new temporary file."""
    all_lines = findings.format_lines()
    lines = [
        line if len(line) <= _MAX_LINE_LENGTH else f"{line[:_MAX_LINE_LENGTH]}..."
        for line in findings.format_lines(MAX_NAME_COUNT)
    ]
    if len(lines) > _MAX_CAUSE_COUNT:
        lines[_MAX_CAUSE_COUNT:] = [f"and {len(lines) - _MAX_CAUSE_COUNT:,} more causes"]
    if lines != all_lines:
        hints = (*hints, _write_full_list(all_lines))
    return InputError("\n".join([heading, *(f"- {line}" for line in lines), *hints]))


def _write_full_list(lines: list[str]) -> str:
    """Return a sentence that names the file, which only its owner can read."""
    try:
        with tempfile.NamedTemporaryFile(
            "w", encoding="utf-8", prefix="cellvpp-import-", suffix=".txt", delete=False
        ) as file:
            file.writelines(f"{line}\n" for line in lines)
    except OSError as error:
        return f"The full list could not be written: {error}"
    return f"The full list is in {file.name}"
