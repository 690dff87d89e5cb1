import pytest
from playwright.sync_api import expect

from cellvpp.audit.records import ExcursionEvent
from cellvpp.simulator.report.charts import list_charts, list_times_s
from cellvpp.simulator.report.figures import PROMISES, compute_promise_verdict, compute_verdict
from cellvpp.simulator.report.page import render_page, write_run_report
from cellvpp.simulator.report.run import read_run
from cellvpp.simulator.summary import Excursions
from tests.api.browser import open_page
from tests.simulator.report.support import MARKUP, write_run


def test_report_draws_its_charts_from_one_file_and_keeps_names_as_text(tmp_path):
    events = [
        ExcursionEvent(1, MARKUP, 4.5, 6.0, 6.0, 0.002, 0.938, 0.963, is_violation=False),
        ExcursionEvent(0, "north", 9.0, 2.0, 0.0, 0.01, 1.11, 1.109, is_violation=False),
    ]
    write_run(tmp_path, excursions=Excursions(2, 8.0, 6.0, 0.97, 1.08, events))
    with open_page(write_run_report(tmp_path).as_uri()) as page:
        expect(page.locator("canvas")).to_have_count(5)
        expect(page.locator("[src], link")).to_have_count(0)
        expect(page.locator("h1")).to_have_text(f"{MARKUP}: All four promises held.")
        expect(page.locator(".tile", has_text="PJM-style score")).to_contain_text("0.750")
        cell_rows = page.locator(".card", has_text="Most curtailed cells").get_by_role("row")
        expect(cell_rows.nth(1)).to_contain_text(MARKUP)
        expect(cell_rows.nth(2).get_by_role("cell").last).to_have_text("dispatch")
        expect(cell_rows.nth(2)).to_contain_text("900.00 Wh")
        rows = page.locator(".card", has_text="Excursions from").get_by_role("row")
        expect(rows.nth(1).get_by_role("cell")).to_have_text(
            [MARKUP, "main", "4.5 s", "6.0 s", "0.9380 pu", "0.0020 pu", "0.9630 pu", "devices"]
        )
        expect(rows.nth(2)).to_contain_text("load or source")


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
    for expected in (
        "voltages left their limits",
        "held, with voltage excursions",
        "Missed deadlines: 3.",
    ):
        assert expected in page
    assert "promises held" not in page


@pytest.mark.parametrize(
    ("fraction", "expected"), [(0.01, "promises held"), (0.011, "does not show safety")]
)
def test_verdict_states_skipped_work_and_claims_no_safety_above_one_percent(
    tmp_path, fraction, expected
):
    summary = read_run(write_run(tmp_path, skipped_fraction=fraction)).summary
    verdict = compute_verdict(summary)
    assert summary.has_passed == (expected == "promises held")
    assert expected in verdict.text
    assert "skipped 40 physics steps and 3 worst-case checks" in verdict.text
    assert verdict.severity == "warning"
