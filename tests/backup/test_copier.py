"""An incremental backup takes only intact files from its base, and never changes it."""

import asyncio
import errno
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from cellvpp.api.errors import ApiError
from cellvpp.backup.copier import FileCopier
from cellvpp.backup.layout import BackupDirectory
from cellvpp.deployment.files import write_file_atomically
from checks.harness.processes import run_async

CREATED_AT = datetime(2030, 1, 1, tzinfo=UTC)


async def copy_file(copier, name, fetch_content):
    path = copier.backup.history / name
    await copier.copy_file(path, fetch_content, partial(write_file_atomically, path))


@pytest.mark.parametrize("has_links", [True, False])
@run_async
async def test_only_new_damaged_and_missing_files_are_downloaded(tmp_path, monkeypatch, has_links):
    base, backup = BackupDirectory(tmp_path / "base"), BackupDirectory(tmp_path / "backup")
    for name in ("intact", "damaged", "missing"):
        write_file_atomically(base.history / name, name.encode())
    base.write_manifest(CREATED_AT)
    (base.history / "damaged").write_bytes(b"rot")
    (base.history / "missing").unlink()
    if not has_links:
        monkeypatch.setattr("os.link", Mock(side_effect=OSError(errno.EXDEV, "another device")))
    names = "intact", "damaged", "missing", "new"
    fetches = {name: AsyncMock(return_value=name.encode()) for name in names}

    with ThreadPoolExecutor() as executor:
        copier = FileCopier(backup, base, executor)
        await asyncio.gather(*(copy_file(copier, name, fetches[name]) for name in names * 2))
    backup.write_manifest(CREATED_AT, copier.verified_digests)

    assert [fetch.call_count for fetch in fetches.values()] == [0, 1, 1, 1]
    assert [(backup.history / name).read_text() for name in names] == list(names)
    assert len(backup.verify_files().digests) == 4
    assert (backup.history / "intact").samefile(base.history / "intact") == has_links
    assert (base.history / "damaged").read_bytes() == b"rot"


@run_async
async def test_file_that_one_node_lacks_is_taken_from_the_node_that_waited(tmp_path):
    fetches = AsyncMock(side_effect=ApiError("not_found", "damaged")), AsyncMock(return_value=b"x")
    with ThreadPoolExecutor() as executor:
        copier = FileCopier(BackupDirectory(tmp_path), None, executor)
        copies = (copy_file(copier, "rows", fetch) for fetch in fetches)
        error, _ = await asyncio.gather(*copies, return_exceptions=True)
    assert (error.reason, (tmp_path / "history" / "rows").read_bytes()) == ("not_found", b"x")
