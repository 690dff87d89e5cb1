import pytest

from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus import access
from cellvpp.gateways.csip_aus.access import ClientTableFile, HomeSettings, read_client_table
from checks.harness.csip_aus import CLIENT, OTHER_CLIENT

KEPT = f"lfdi,kind,home\n{CLIENT},device,1 Mill Road\n"
REVOKED = f"{OTHER_CLIENT},device,2 Mill Road\n"


@pytest.fixture
def path(tmp_path):
    (path := tmp_path / "clients.csv").write_text(KEPT + REVOKED)
    return path


def list_clients(table):
    table.poll_access()
    return list(table.poll_access())


@pytest.mark.parametrize(
    "rows",
    [
        f"{'C' * 39},device,3 Mill Road\n",
        f"{'C' * 40},inverter,3 Mill Road\n",
        f"{'C' * 40},device,\n",
        f"{'C' * 40},device,3 Mill Road, Unit 2\n",
        f"#{REVOKED}",
        f"{REVOKED}{OTHER_CLIENT},aggregator,3 Mill Road\n",
    ],
)
def test_invalid_row_grants_nothing_and_blocks_no_revocation(path, rows, caplog):
    table = ClientTableFile(path)

    path.write_text(KEPT + rows)

    assert list_clients(table) == [CLIENT]
    (record,) = caplog.records
    assert "clients.csv, line " in record.reason
    assert list_clients(ClientTableFile(path)) == [CLIENT]


@pytest.mark.parametrize("damage", ["empty", "missing"])
def test_file_without_a_table_refuses_every_client_until_it_is_repaired(path, damage):
    table = ClientTableFile(path)

    path.write_text("") if damage == "empty" else path.unlink()

    assert len(table.poll_access()) == 2  # it may be in the middle of a save
    assert list_clients(table) == []
    path.write_text(KEPT)
    assert list_clients(table) == [CLIENT]


def test_failed_read_is_repeated_without_a_change_of_the_file(path, monkeypatch):
    def refuse_read(*_):
        raise InputError("cannot read clients.csv: Too many open files")

    table = ClientTableFile(path)
    path.write_text(KEPT)
    with monkeypatch.context() as patch:
        patch.setattr(access, "read_table", refuse_read)
        assert list_clients(table) == []

    assert list_clients(table) == [CLIENT]


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (",", HomeSettings()),
        ("Export import,generator", HomeSettings(3, -1)),
        ('"export, generation",Load', HomeSettings(5, 1)),
    ],
)
def test_optional_columns_are_the_homes_settings(path, cells, expected):
    path.write_text(f"lfdi,kind,home,enabled_limits,device_sign\n{CLIENT},device,1,{cells}\n")
    assert read_client_table(path)[CLIENT].settings == {"1": expected}


@pytest.mark.parametrize(
    ("cells", "message"),
    [("all,", "enabled_limits must"), (",+", "device_sign must"), (",load", "other settings")],
)
def test_invalid_or_contradicting_settings_are_refused(path, cells, message):
    rows = "".join(f"{CLIENT},device,1,{each}\n" for each in (",generator", cells))
    path.write_text(f"lfdi,kind,home,enabled_limits,device_sign\n{rows}")
    with pytest.raises(InputError, match=message):
        read_client_table(path)
