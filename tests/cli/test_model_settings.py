"""`--settings` replaces the tables' `model.toml`, and the command says so."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from cellvpp.cli import model
from cellvpp.model import proposal


@pytest.mark.parametrize(
    ("file_name", "expected_key"),
    [(None, "model"), ("model.toml", "model"), ("other.toml", "other")],
)
def test_settings_file_that_is_not_read_is_reported(
    tmp_path, monkeypatch, capsys, file_name, expected_key
):
    for key in ("model", "other"):
        (tmp_path / f"{key}.toml").write_text(f"{key} = 1")
    update_settings, active = Mock(), SimpleNamespace(gateways=())
    monkeypatch.setattr(proposal, "update_settings", update_settings)
    monkeypatch.setattr(proposal, "read_proposal", Mock(return_value=Mock(notes=())))
    monkeypatch.setattr(proposal, "compile_proposal", Mock())

    model._compile_model(active, None, tmp_path, tmp_path, file_name and tmp_path / file_name)

    update_settings.assert_called_once_with(active, {expected_key: 1})
    assert ("model.toml is not read" in capsys.readouterr().err) == (expected_key == "other")
