import pytest
from playwright.sync_api import expect

from cellvpp.simulator.report.charts import list_charts, list_times_s
from cellvpp.simulator.report.figures import PROMISES, compute_promise_verdict
from cellvpp.simulator.report.page import render_page, write_run_report
from cellvpp.simulator.report.run import read_run
from tests.api.browser import open_page
from tests.simulator.report.support import MARKUP, write_run


def test_report_draws_its_charts_from_one_file_and_keeps_names_as_text(tmp_path):
    with open_page(write_run_report(write_run(tmp_path)).as_uri()) as page:
        expect(page.locator("canvas")).to_have_count(5)
        expect(page.locator("[src], link")).to_have_count(0)
        expect(page.locator("h1")).to_have_text(f"{MARKUP}: All four promises held.")
        expect(page.locator(".tile", has_text="PJM-style score")).to_contain_text("0.750")
        cell_rows = page.locator(".card", has_text="Most curtailed cells").get_by_role("row")
        expect(cell_rows.nth(1)).to_contain_text(MARKUP)
        expect(cell_rows.nth(2).get_by_role("cell").last).to_have_text("dispatch")
        expect(cell_rows.nth(2)).to_contain_text("900.00 Wh")
        violations = page.locator(".card", has_text="Cells that left their voltage limits")
        expect(violations.locator("td:first-child")).to_have_text(["south", "north"])


def test_results_are_plotted_at_the_end_of_their_interval(tmp_path):
    run = read_run(write_run(tmp_path))
    values = {series.label: series.values for series in list_charts(run)[0].series}
    assert list_times_s(run) == [0, 4, 8, 12]
    assert (values["Target"], values["True"]) == ([-8] * 4, [None, -6, -6, -6])


def test_comparison_labels_every_card_with_its_run(tmp_path):
    page = render_page([read_run(write_run(tmp_path, name="town"))] * 2)
    labels = [page.count(f"<small>{letter}: town</small></h2>") for letter in "AB"]
    assert labels == [page.count("<h2>") / 2] * 2


@pytest.mark.parametrize(
    ("counter", "expected_promise"),
    [
        ("voltage", "P1 Lease"),
        ("expired_lease", "P1 Lease"),
        ("headroom", "P2 Headroom"),
        ("lost_dispatch", "P3 Log"),
        ("dispatch_order", "P3 Log"),
        ("false_report", "P4 Shortfall"),
    ],
)
def test_each_violation_counter_breaks_one_promise(tmp_path, counter, expected_promise):
    summary = read_run(write_run(tmp_path, violations={counter: 1})).summary
    broken = [
        promise.name
        for promise in PROMISES
        if compute_promise_verdict(summary, promise).text != "held"
    ]
    assert broken == [expected_promise]


def test_failed_run_without_dispatches_verifies_no_promise(tmp_path):
    write_run(tmp_path, failures=["node 0 exited"])
    (tmp_path / "dispatches.jsonl").write_text("")
    assert write_run_report(tmp_path).read_text().count("not verified") == len(PROMISES)


def test_passed_run_warns_of_excused_voltages_and_missed_deadlines(tmp_path):
    page = write_run_report(write_run(tmp_path, excused_voltage_count=7)).read_text()
    for expected in ("P1 guarantees nothing: 7.", "not guaranteed", "Missed deadlines: 3."):
        assert expected in page
    assert "promises held" not in page
