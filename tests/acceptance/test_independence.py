"""The acceptance suite sees what a desk, a gateway and a meter see, and no controller state."""

import ast
import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
PATHS = sorted({*REPOSITORY.glob("*/acceptance/**/*.py")} - {Path(__file__)})
CONTROLLER_MODULE = re.compile(r"(cellvpp|tests)\.(control|market|envelopes|consensus)\b")
CONTROLLER_ACCESSORS = {"list_heads", "get_head", "get_replicated_state", "role_replicas"}


def list_controller_references(source):
    names = []
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.Import():
                names += [alias.name for alias in node.names]
            case ast.ImportFrom():
                names += [f"{node.module}.{alias.name}" for alias in node.names]
            case ast.Attribute(attr=name) | ast.Constant(value=str(name)):
                names.append(name)
    return [each for each in names if CONTROLLER_MODULE.match(each) or each in CONTROLLER_ACCESSORS]


@pytest.mark.parametrize("path", PATHS, ids=lambda path: str(path.relative_to(REPOSITORY)))
def test_module_does_not_reference_the_controller(path):
    assert list_controller_references(path.read_text()) == []


@pytest.mark.parametrize(
    "source",
    [
        "import cellvpp.control.node",
        "from cellvpp import control",
        "from tests.control.support import start_cluster",
        "monkeypatch.setattr('cellvpp.control.node.PRODUCTION_ROLES', None)",
        "cluster.list_heads(0)",
    ],
)
def test_reference_is_detected(source):
    assert list_controller_references(source)
