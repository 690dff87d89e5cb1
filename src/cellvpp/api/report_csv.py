"""Reports as CSV that is safe to open in a spreadsheet."""

import csv
import io
from collections.abc import Iterable
from typing import Final

import msgspec

from cellvpp.control.views import Report, ShortfallByCause

COLUMNS: Final = (
    *(name for name in Report.__struct_fields__ if name != "shortfall_by_cause_mw"),
    *(f"shortfall_{cause}_mw" for cause in ShortfallByCause.__struct_fields__),
)
CSV_HEADER: Final = ",".join(COLUMNS) + "\r\n"


def escape_formula(text: str) -> str:
    return f"'{text}" if text.lstrip().startswith(("=", "+", "-", "@")) else text


def format_csv_rows(reports: Iterable[Report]) -> str:
    """Return one row per report, in the order of `COLUMNS`."""
    output = io.StringIO()
    writer = csv.writer(output)
    for report in reports:
        fields = msgspec.to_builtins(report)
        causes_mw = fields.pop("shortfall_by_cause_mw")
        fields["request_id"] = escape_formula(report.request_id)
        fields["affected_feeders"] = " ".join(map(str, report.affected_feeders))
        writer.writerow([*fields.values(), *causes_mw.values()])
    return output.getvalue()
