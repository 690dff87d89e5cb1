"""Each `[grid]` key of a model change's settings takes effect, or is refused."""

import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.model.proposal import ModelSettings, read_proposal, read_settings_file, update_settings
from cellvpp.model.tables.files import write_tables
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.timing import Timing
from tests.grid.support import EXAMPLE_DIRECTORY, copy_example


def propose_change(directory, grid_keys, network=None):
    (path := directory / "settings.toml").write_text(f"[grid]\n{grid_keys}")
    active = ModelSettings(Planning(), Timing())
    return read_proposal(network, update_settings(active, read_settings_file(path, network)))


def test_network_and_register_are_relative_to_the_settings_file(tmp_path):
    network = copy_example(tmp_path)
    (network / "homes.csv").write_text("name,bus,solar_kw\nAsh,mill-1,3\n")
    (tmp_path / "register.csv").write_text("name,solar_kw\nAsh,6.6\n")

    change = propose_change(tmp_path, f'network = "{network.name}"\nregister = "register.csv"')

    assert change.source.grid.homes.solar_w.tolist() == [6600]


def test_import_options_apply_to_the_argument(tmp_path):
    change = propose_change(tmp_path, "solar_penetration = 0", EXAMPLE_DIRECTORY)

    assert not change.source.grid.homes.solar_w.any()


@pytest.mark.parametrize(
    ("grid_keys", "network", "message"),
    [
        ('network = "absent.dss"', None, "absent.dss"),
        ('network = "other.dss"', EXAMPLE_DIRECTORY, "give only one"),
        ('preset = "city"', None, "grid.preset applies only to the import"),
        ('preset = "city"', EXAMPLE_DIRECTORY, "grid.preset cannot be combined"),
        ("skip_invalid_cells = true", None, "grid.skip_invalid_cells applies only"),
    ],
)
def test_key_without_an_effect_is_refused(tmp_path, grid_keys, network, message):
    with pytest.raises(InputError, match=message):
        propose_change(tmp_path, grid_keys, network)


def test_import_option_beside_exported_tables_is_refused(tmp_path):
    grid = propose_change(tmp_path, "", EXAMPLE_DIRECTORY).source.grid
    write_tables(tabulate_grid(grid), tmp_path)

    with pytest.raises(InputError, match="open_branches applies only to the import"):
        propose_change(tmp_path, 'open_branches = ["tie"]', tmp_path)
