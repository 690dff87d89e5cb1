import msgspec
import pytest

from cellvpp.errors import InputError
from cellvpp.grid import tables
from cellvpp.grid.tables import read_table


class Row(msgspec.Struct):
    name: str
    power_kw: float
    energy_kwh: float | None = None


def read_text(tmp_path, text, encoding="utf-8"):
    path = tmp_path / "table.csv"
    path.write_bytes(text.encode(encoding))
    return read_table(path, Row)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize(
    "text",
    [
        "name,power_kw,energy_kwh\nZoë,-1250.5,\n007,0.125,3\n",
        "sep=;\r\nname;power_kw;energy_kwh\r\nZoë;-1.250,5;\r\n007;0,125;3\r\n;;\r\n",
        "Export of 3 May\n\n\tPower (kW)\tName\tEnergy kWh\n"
        "\t\u22121 250.5\tZoë\tNone\n\t1.25E-01\t007\t3",
        '"name", "power_kw", "energy_kwh",\r" Zoë ", "-1,250.50"\r# note\r\r007, .125, +3,\r',
    ],
)
def test_spreadsheet_forms_give_the_same_rows(tmp_path, text, encoding):
    assert read_text(tmp_path, text, encoding).rows == [Row("Zoë", -1250.5), Row("007", 0.125, 3)]


def test_line_numbers_and_unknown_columns_are_reported(tmp_path):
    table = read_text(tmp_path, "title\nname,power_kw,Owner\n\na,1.125,x\n")
    assert (table.rows, table.line_numbers, table.ignored_columns) == (
        [Row("a", 1.125)],
        [4],
        ["owner"],
    )


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "lacks the columns name, power_kw"),
        ("name,power\na,1", "lacks the columns power_kw"),
        ("name,power_kw,Power kW\na,1,2", "power_kw appears more than once"),
        ("name,power_kw\na,", "line 2: no value for power_kw"),
        ("name,power_kw\na,1,5", "line 2: 3 values for 2 columns"),
        ("name,power_kw\na,1\nb,nan", "line 3: power_kw = 'nan' is not a finite number"),
        ("name,power_kw,energy_kwh\na,1,N/A", "line 2: energy_kwh = 'N/A' could mean none or unk"),
        ("name,power_kw,energy_kwh\na,1,NULL", "line 2: energy_kwh = 'NULL' could mean none or"),
        ("name,power_kw\na,1e999", "is not a finite number"),
        ("name;power_kw\na;1.250", "'1.250' is ambiguous"),
        ('name,power_kw\na,"1,250"', "'1,250' is ambiguous"),
        ("name;power_kw\na;1.5\nb;2,5", "is ambiguous"),
    ],
)
def test_bad_table_is_refused(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, text)


def test_unreadable_file_is_refused(tmp_path, monkeypatch):
    with pytest.raises(InputError, match="cannot read"):
        read_table(tmp_path / "missing.csv", Row)
    with pytest.raises(InputError, match="save it as CSV UTF-8"):
        read_text(tmp_path, "name,power_kw\nZoë,1", "cp1252")
    monkeypatch.setattr(tables, "MAX_TABLE_BYTES", 10)
    with pytest.raises(InputError, match="limit of 10 bytes"):
        read_text(tmp_path, "name,power_kw\na,1")


@pytest.mark.parametrize(
    "text",
    [
        "name,power_kw\n,kW\na,1",
        "name,power_kw,energy_kwh\n,[kW],(kWh)\na,1,",
        "name,power_kw,energy_kwh\na,1,\nTotal,,3",
    ],
)
def test_rows_of_units_and_totals_are_no_data(tmp_path, text):
    assert read_text(tmp_path, text).rows == read_text(tmp_path, "name,power_kw\na,1").rows


def test_row_of_units_that_contradicts_a_name_is_refused(tmp_path):
    with pytest.raises(InputError, match="row of units gives W for power_kw"):
        read_text(tmp_path, "name,power_kw\n,W\na,1000")


@pytest.mark.parametrize("text", ["n/a", "NA"])
def test_unavailable_value_is_not_read_as_zero(tmp_path, text):
    (path := tmp_path / "homes.csv").write_text(f"name,solar_kw\na,{text}")
    row_type = msgspec.defstruct("Home", [("name", str), ("solar_kw", float, 0.0)])

    with pytest.raises(InputError, match="could mean none or unknown"):
        read_table(path, row_type)
