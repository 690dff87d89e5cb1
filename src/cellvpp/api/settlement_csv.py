"""Settlement rows as CSV. A figure that is not known is an empty field."""

import csv
import io
from collections.abc import Iterable
from typing import Final

import msgspec

from cellvpp.protocol.settlement import SettlementRow

CSV_HEADER: Final = ",".join(SettlementRow.__struct_fields__) + "\r\n"


def format_csv_rows(rows: Iterable[SettlementRow]) -> str:
    output = io.StringIO()
    csv.writer(output).writerows(msgspec.to_builtins(row).values() for row in rows)
    return output.getvalue()
