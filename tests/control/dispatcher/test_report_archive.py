import random
from datetime import timedelta

import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher import report_archive
from cellvpp.control.dispatcher.report_archive import SEQUENCES_PER_SEGMENT, ReportArchive
from cellvpp.protocol.requests import ListReports
from checks.harness.api import START_TIME, create_report


def create_archive(reports, **options):
    archive = ReportArchive(**options)
    for report in reports:
        archive.add(report)
    return archive


def read_all_pages(archive, query):
    page = archive.list_page(query)
    assert len(page.dispatches) <= query.limit
    if page.next_cursor is None:
        return page.dispatches
    return page.dispatches + read_all_pages(archive, replace(query, cursor=page.next_cursor))


@pytest.fixture(scope="module")
def reports():
    """More than one segment, with a clock that steps back by an hour at sequence 5000."""
    return [
        create_report(
            sequence,
            issued_at=START_TIME + timedelta(seconds=4 * sequence - 3600 * (sequence >= 5000)),
        )
        for sequence in range(1, 9001)
    ]


def test_queries_agree_with_a_list_when_reports_arrive_out_of_order(reports):
    rng = random.Random(1)
    archive = create_archive(sorted(reports, key=lambda item: item.sequence + rng.uniform(0, 60)))
    for report in [*rng.sample(reports, 200), reports[-1]]:
        assert archive.get(report.sequence) == archive.find(report.request_id) == report
    assert archive.get(0) is archive.get(9001) is archive.find("absent") is None
    assert read_all_pages(archive, ListReports(limit=1000)) == reports
    for _ in range(10):
        since, until = sorted(report.issued_at for report in rng.sample(reports, 2))
        query = ListReports(limit=rng.randint(100, 500), since=since, until=until)
        expected = [report for report in reports if since <= report.issued_at < until]
        assert read_all_pages(archive, query) == expected
        assert read_all_pages(archive, replace(query, descending=True)) == expected[::-1]


@pytest.mark.parametrize("sequence", [3, 500])
def test_metered_power_survives_sealing(reports, sequence):
    archive = create_archive(reports[:500])
    archive.set_metered(sequence, 1.5, 2.5)
    for report in reports[500:1000]:
        archive.add(report)
    expected = reports[:1000]
    expected[sequence - 1] = replace(
        reports[sequence - 1], metered_mw=1.5, metered_net_export_mw=2.5
    )
    assert read_all_pages(archive, ListReports()) == expected


def test_restored_replica_stays_byte_identical(reports):
    restored = ReportArchive()
    restored.restore_snapshot(create_archive(reports[:8500]).create_snapshot())
    for report in reports[8500:]:
        restored.add(report)
    assert restored.create_snapshot() == create_archive(reports).create_snapshot()
    assert restored.list_page(ListReports(request_id="request-7")).dispatches == [reports[6]]


def test_retention_counts_reports_and_ignores_a_clock_step(reports):
    stepped = [replace(report, issued_at=START_TIME.replace(year=2040)) for report in reports[100:]]
    archive = create_archive(reports[:100] + stepped, retained_count=1000)
    assert archive.get(1) == reports[0]
    for sequence in range(9001, 9500):
        archive.add(create_report(sequence))
    assert archive.get(1) is archive.find("request-1") is None
    retained = [report.sequence for report in read_all_pages(archive, ListReports())]
    assert retained == list(range(SEQUENCES_PER_SEGMENT + 1, 9500))


def test_reports_with_sparse_sequences_fill_whole_chunks():
    reports = [create_report(200 * index + index % 7) for index in range(1, 1000)]
    archive = create_archive(reports)
    assert len(archive.create_snapshot()) == 3  # the header, and one summary and content
    assert read_all_pages(archive, ListReports(descending=True)) == reports[::-1]
    for report in reports[::37]:
        assert archive.get(report.sequence) == archive.find(report.request_id) == report
        assert report.sequence in archive
        assert report.sequence + 1 not in archive
    assert archive.list_page(ListReports(1, cursor=60_100)).dispatches == [reports[300]]


def test_hash_collision_returns_the_right_report(reports, monkeypatch):
    monkeypatch.setattr(report_archive, "_hash_request_id", lambda _: 0)
    archive = create_archive(reports[:300])
    assert archive.find("request-200") == reports[199]
    assert archive.find("absent") is None


def test_page_of_large_reports_ends_early_and_loses_none():
    reports = [create_report(index, affected_feeders=list(range(900))) for index in range(300)]
    archive = create_archive(reports)
    assert len(archive.list_page(ListReports(limit=1000)).dispatches) < 300
    assert read_all_pages(archive, ListReports(limit=1000)) == reports
