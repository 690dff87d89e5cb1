import shutil

from checks.harness.processes import block_until, run_cli
from tests.cli.test_up import call_api


def test_exported_tables_are_edited_compared_held_and_applied(running_cluster, tmp_path, capsys):
    def run_model(*arguments, exit_code=0):
        assert run_cli("model", *arguments, "--data-dir", client_directory) == exit_code
        return "".join(capsys.readouterr())

    client_directory, tables = tmp_path / "client", tmp_path / "tables"
    client_directory.mkdir()  # with no model files, so that the commands download them
    shutil.copy(running_cluster.data_directory / "client.json", client_directory)
    assert "Version 1: 3,000 homes" in run_model("export", tables)
    assert "not an empty directory" in run_model("export", tables, exit_code=2)
    assert "Nothing differs" in run_model("apply", tables)

    homes = (tables / "homes.csv").read_text()
    (tables / "homes.csv").write_text(homes + "12 Mill Lane,cell-99,bus-2,ABC,6.6\n")
    assert "cell-99, which is not in cells.csv" in run_model("apply", tables, "--yes", exit_code=2)
    (tables / "homes.csv").write_text(homes + "12 Mill Lane,cell-3,bus-2,ABC,6.6\n")
    output = run_model("diff", tables, "--output", tmp_path / "changes.csv")
    assert "homes: 1 added\n  12 Mill Lane" in output
    assert "homes,12 Mill Lane,added" in (tmp_path / "changes.csv").read_text()

    assert "Switch the network now" in run_model("apply", tables, "--yes", "--hold")
    assert "Switch the network now" in run_model("apply", tables, "--yes", "--hold")
    assert "Version 1 is active" in run_model("status")
    version = call_api(running_cluster, "/v1/model")["next_version"]
    assert f"version {version}: active" in run_model("confirm")
    assert "no model change is in progress" in run_model("abort", exit_code=2)
    found = call_api(running_cluster, "/v1/homes?name=12%20mill%20lane")
    assert found == {"homes": [{"id": version // 2, "name": "12 Mill Lane"}]}
    block_until(lambda: call_api(running_cluster, "/v1/capacity")["leased_home_count"] == 3001)
