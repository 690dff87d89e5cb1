"""Reports as CSV that is safe to open in a spreadsheet."""

import csv
import io
from collections.abc import Iterable
from typing import Final

import msgspec

from cellvpp.protocol.views import PowerByKind, Report, ShortfallByCause
from cellvpp.spreadsheets import escape_formula

# New columns go last, so that a reader may address the others by index.
_FIELD_COUNT_BEFORE_CAUSES: Final = Report.__struct_fields__.index("metered_home_fraction")
_FIELD_COUNT_OF_0_5_0: Final = Report.__struct_fields__.index("resource")
_CAUSE_COUNT_OF_0_5_0: Final = ShortfallByCause.__struct_fields__.index("overload")
_CAUSE_COLUMNS: Final = [f"shortfall_{cause}_mw" for cause in ShortfallByCause.__struct_fields__]
_RANGE_NAMES: Final = ("expected", "baseline", "net_export", "final")
COLUMNS: Final = tuple(
    name
    for name in (
        *Report.__struct_fields__[:_FIELD_COUNT_BEFORE_CAUSES],
        *_CAUSE_COLUMNS[:_CAUSE_COUNT_OF_0_5_0],
        *Report.__struct_fields__[_FIELD_COUNT_BEFORE_CAUSES:_FIELD_COUNT_OF_0_5_0],
        *("expected_low_mw", "expected_high_mw"),
        *(f"planned_{kind}_mw" for kind in PowerByKind.__struct_fields__),
        *Report.__struct_fields__[_FIELD_COUNT_OF_0_5_0:],
        *(f"{name}_{end}_mw" for name in _RANGE_NAMES[1:] for end in ("low", "high")),
        *_CAUSE_COLUMNS[_CAUSE_COUNT_OF_0_5_0:],
    )
    if name not in ("shortfall_by_cause_mw", "planned_by_kind_mw") and "_range_" not in name
)
CSV_HEADER: Final = ",".join(COLUMNS) + "\r\n"


def format_csv_rows(reports: Iterable[Report]) -> str:
    """Return one row per report, in the order of `COLUMNS`."""
    output = io.StringIO()
    writer = csv.writer(output)
    for report in reports:
        fields = msgspec.to_builtins(report)
        for cause, part_mw in fields["shortfall_by_cause_mw"].items():
            fields[f"shortfall_{cause}_mw"] = part_mw
        for kind in PowerByKind.__struct_fields__:
            fields[f"planned_{kind}_mw"] = (fields["planned_by_kind_mw"] or {}).get(kind)
        for name in _RANGE_NAMES:
            range_mw = fields[f"{name}_range_mw"] or (None, None)
            fields[f"{name}_low_mw"], fields[f"{name}_high_mw"] = range_mw
        fields["request_id"] = escape_formula(report.request_id)
        fields["client_id"] = escape_formula(report.client_id or "")
        fields["affected_feeders"] = " ".join(map(str, report.affected_feeders))
        writer.writerow([fields[name] for name in COLUMNS])
    return output.getvalue()
