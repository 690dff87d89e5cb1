from pathlib import Path

from cellvpp.cli.main import COMMAND_SUMMARIES


def test_index_lists_every_command():
    page = (Path(__file__).parents[2] / "docs" / "commands.md").read_text()
    index = page.partition("## Times")[0]
    assert [name for name in COMMAND_SUMMARIES if f"`{name}`" not in index] == []
