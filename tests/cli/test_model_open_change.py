"""`model apply` of the active tables, while a change is open."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from cellvpp.cli import model
from checks.harness.processes import run_cli


@pytest.mark.parametrize(
    ("stage", "digest", "exit_code"),
    [("prepared", "next", 2), ("aborted", "next", 0), ("activating", "active", 0)],
)
def test_apply_without_a_difference_fails_if_another_model_is_pending(
    stage, digest, exit_code, tmp_path, monkeypatch
):
    active = SimpleNamespace(digest="active")
    change = SimpleNamespace(id=7, version=2, stage=stage, digest=digest)
    view = SimpleNamespace(change=change, next_version=3)
    monkeypatch.setattr(model, "_fetch_active_model", lambda _: nullcontext((active, None)))
    monkeypatch.setattr(model, "_compile_model", lambda *_: active)
    monkeypatch.setattr(model, "_print_diff", lambda *_: False)
    monkeypatch.setattr(model, "run_with_client", lambda *_: view)

    assert run_cli("model", "apply", "--yes", "--data-dir", tmp_path) == exit_code
