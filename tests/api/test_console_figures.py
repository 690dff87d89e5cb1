"""The console marks figures that are old or incomplete, and draws no conclusion from them."""

import re

import pytest
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import edit_responses, get_card, open_page, open_view, search_text

# Each of `reports` is `[client_id, target_mw, expected_mw, metered_mw]` and an optional
# `capped_mw`, 4 s after the one before.
CREATE_STORE = """(reports) => {
    const store = { serverTimeMs: 4000 * reports.length, capacity: { home_count: 30000 } };
    store.reports = reports.map(([client_id, target_mw, expected_mw, metered_mw], sequence) => ({
        ...{ sequence, client_id, target_mw, expected_mw, metered_mw, metered_home_fraction: 1 },
        ...{ issued_at: new Date(4000 * sequence).toISOString(), valid_for_s: 12 },
        ...{ target_net_export_mw: null, baseline_mw: 50, shortfall_mw: 0, overshoot_mw: 0 },
    }));
    reports.forEach((values, index) => (store.reports[index].capped_mw = values[4] ?? 0));
    for (const report of store.reports) report.committed_until = "1970-01-01T01:00:00Z";
    store.getActiveReport = () => store.reports.at(-1);
    return store;
}"""


@pytest.fixture
def page(running_cluster):
    with open_page(read_client_config(running_cluster.data_directory).get_console_url()) as page:
        expect(get_card(page, "Capacity on offer")).to_contain_text("From a baseline")
        yield page


def test_reading_of_an_earlier_target_confirms_nothing(page):
    def describe_tracking(*powers_mw):
        script = f"""async (reports) => {{
            const {{ describeTracking }} = await import("/console/desk/headlines.js");
            return describeTracking(({CREATE_STORE})(reports))[0];
        }}"""
        return page.evaluate(script, [["desk", *row] for row in powers_mw])

    assert describe_tracking((5000, 18.2, 18.2), (0, 0, None)) == "Not yet at baseline"
    assert describe_tracking((0, 0, 0), (-7, -7, None), (0, 0, None)) == "Not yet at baseline"
    assert describe_tracking((0, 0, 0.05), (0, 0, None)) == "At baseline"
    assert describe_tracking((0, 0, 0.1), (0, 0, None)) == "Not yet at baseline"
    assert describe_tracking((17, 17, 17.1), (-108, -108, None)) == "Not yet metered"
    assert describe_tracking((17, 17, 5), (-108, -108, None)) == "Meters disagree"
    assert describe_tracking((17, 17, 17.1), (17.2, 17.2, None)) == "On target"


def test_meter_tolerance_is_bounded_by_the_baseline_error_and_by_the_target(page):
    def describe_tracking(baseline_mw, *powers_mw):
        script = f"""async ([reports, baseline_mw]) => {{
            const {{ describeTracking }} = await import("/console/desk/headlines.js");
            const store = ({CREATE_STORE})(reports);
            store.reports.forEach((report) => Object.assign(report, {{ baseline_mw }}));
            return describeTracking(store)[0];
        }}"""
        return page.evaluate(script, [[["desk", *row] for row in powers_mw], baseline_mw])

    for baseline_mw, tolerance_mw in (0, 2), (50, 2.5), (-50, 2.5), (1000, 4):
        inside_mw, outside_mw = 100 + tolerance_mw - 0.1, 100 + tolerance_mw + 0.1
        assert describe_tracking(baseline_mw, (100, 100, inside_mw)) == "On target"
        assert describe_tracking(baseline_mw, (100, 100, outside_mw)) == "Meters disagree"
        unmetered = (100, 100, None)
        assert describe_tracking(baseline_mw, [inside_mw] * 3, unmetered) == "On target"
        assert describe_tracking(baseline_mw, [outside_mw] * 3, unmetered) == "Not yet metered"


def test_zero_target_counts_the_fallback_of_offline_homes_and_no_other_offset(page):
    def describe_states(metered_mw, lapsed_home_count=0, **fields):
        script = f"""async ([reports, lapsed_home_count, fields]) => {{
            const {{ describeTracking }} = await import("/console/desk/headlines.js");
            const {{ StopProgress }} = await import("/console/desk/stop.js");
            const store = ({CREATE_STORE})(reports);
            Object.assign(store.capacity, {{ lapsed_home_count }});
            store.reports.forEach((report) => Object.assign(report, fields));
            const [progress] = new StopProgress(store, store.reports[0]).describeProgress();
            return [describeTracking(store)[0], progress.split(":")[0]];
        }}"""
        defaults = {"fallback_mw": -0.3, "metered_home_fraction": 0.97, "metered_net_export_mw": 50}
        reports = [("console", 0, 0, metered_mw)] * 3
        return page.evaluate(script, [reports, lapsed_home_count, defaults | fields])

    stopped, moving = ["At baseline", "Stopped"], ["Not yet at baseline", "Stopping"]
    assert describe_states(0.3) == stopped
    assert describe_states(0) == moving
    assert describe_states(0.3, fallback_mw=0) == moving
    assert describe_states(0.3, metered_home_fraction=0.5, metered_net_export_mw=None) == moving
    few_meters = {"fallback_mw": 0, "metered_home_fraction": 0.685, "metered_net_export_mw": None}
    assert describe_states(0, **few_meters) == moving
    assert describe_states(0.3, lapsed_home_count=8100, fallback_mw=-3) == stopped


def test_stop_is_never_shown_as_complete_beside_another_target(page):
    def describe_stop(*reports):
        """The first report is the replaced one, and the second is the Stop."""
        script = f"""async (reports) => {{
            const {{ StopProgress }} = await import("/console/desk/stop.js");
            const store = ({CREATE_STORE})(reports);
            return new StopProgress(store, store.reports[1], store.reports[0]).describeProgress();
        }}"""
        return page.evaluate(script, [("script", -6, -6, -6), *reports])[0].split(":")[0]

    settled, unsettled = ("console", 0, 0, 0), ("console", 0, 0, -3)
    assert describe_stop(*[settled] * 4) == "Stopped"
    assert describe_stop(*[settled] * 4, ("script", -6, -6, None)) == "Running again"
    assert describe_stop(settled, settled, settled, ("script", -6, -6, None)) == "Not stopped"
    assert describe_stop(settled, settled, ("other", -6, -6, None)) == "Not stopped"
    assert describe_stop(settled, ("script", -6, -6, None)) == "Not stopped"
    assert describe_stop(unsettled, ("other", -6, -6, 0)) == "Not stopped"


def test_stop_is_pending_while_polled_homes_hold_a_cancelled_block(page):
    def describe_stop(*reports):
        script = f"""async (reports) => {{
            const {{ StopProgress }} = await import("/console/desk/stop.js");
            const store = ({CREATE_STORE})(reports);
            const progress = new StopProgress(store, store.reports[0]);
            return [progress.describeProgress()[0].split(":")[0], progress.isPending];
        }}"""
        return page.evaluate(script, reports)

    settled, offset = ("console", 0, 0, 0), ("console", 0, 0, 0, -3)
    assert describe_stop(offset) == ["Stopping", True]
    assert describe_stop(settled, *[offset] * 70) == ["Stopping", True]
    assert describe_stop(*[offset] * 70, ("console", 0, 0, -3)) == ["Stopping", True]
    assert describe_stop(*[offset] * 70, settled) == ["Stopped", False]


def test_ranking_whose_refresh_is_overdue_turns_grey(page):
    open_view(page, "Network")
    ranking = get_card(page, "Ranking")
    expect(ranking.get_by_role("link").first).to_be_visible()
    page.evaluate("""() => {
        const previousFetch = fetch;
        const resumed = new Promise((resolve) => (window.resumeRankings = resolve));
        window.fetch = async (url, options) => {
            if (url.includes("/rankings/")) await resumed;
            return previousFetch(url, options);
        };
    }""")
    open_view(page, "Cluster")
    page.evaluate("() => { const getTime = Date.now; Date.now = () => getTime() + 40000; }")
    open_view(page, "Network")
    expect(ranking).to_contain_text("not updated since")
    expect(ranking.locator(".outdated")).to_have_css("filter", "grayscale(1)")
    page.evaluate("resumeRankings()")
    expect(ranking.locator(".outdated")).to_have_count(0)


def test_anomalies_state_their_gaps_and_their_present_count(page):
    page.evaluate("Object.assign(window, { ids: [], unassessedCount: 1 })")
    edit_responses(
        page,
        "/v1/anomalies",
        """(list, query) => {
            const rest = ids.filter((id) => id >= (query.get("first_id") ?? 0));
            const figures = { name: "home", evidence: "", duration_s: 120, age_s: 3 };
            list.homes = rest.slice(0, query.get("limit") ?? 0).map((id) => ({ id, ...figures }));
            Object.assign(list, { home_count: rest.length, observed_s: 600 });
            list.unassessed_shard_count = unassessedCount;
        }""",
    )
    search_text(page, "Cell 0")
    expect(page.locator(".condition", has_text="Incomplete: the checks")).to_be_visible()
    open_view(page, "Network")
    homes = get_card(page, "Homes above")
    expect(homes).to_contain_text("Incomplete: the checks for anomalies have restarted in 1 shard")
    assert "None has been confirmed" not in homes.inner_text()
    page.evaluate("Object.assign(window, { ids: [...Array(150).keys()], unassessedCount: 0 })")
    expect(homes).to_contain_text(re.compile(r"1 to 100 of 150.*only the last 10\smin"))
    homes.get_by_label("Order").select_option("All, by id")
    expect(homes.locator(".outdated")).to_have_count(0)
    page.evaluate("ids = ids.slice(30)")
    homes.get_by_role("button", name="Next").click()
    expect(homes).to_contain_text(re.compile("(71|101) to 120 of 120"))
    page.evaluate("ids = ids.slice(10, 50)")
    expect(homes).to_contain_text("All 40 are on earlier pages")


def test_shortfall_chart_includes_a_target_beyond_the_capacity(page):
    page.evaluate(f"""async () => {{
        const {{ createReportCharts }} = await import("/console/desk/report_charts.js");
        const store = ({CREATE_STORE})([["desk", 500, 20, 20]]);
        Object.assign(store.capacity, {{ up_mw: 20, down_mw: 100 }});
        const shortfall_by_cause_mw = {{ capacity: 480 }};
        Object.assign(store.reports[0], {{ shortfall_mw: 480, shortfall_by_cause_mw }});
        window.plots = [];
        const construct = (Plot, options) => plots[plots.push(new Plot(...options)) - 1];
        window.uPlot = new Proxy(uPlot, {{ construct }});
        const charts = createReportCharts();
        charts.render(store);
        document.querySelector("main").replaceChildren(...charts.elements);
    }}""")
    page.wait_for_function("() => plots.length === 3 && plots[2].scales.y.max !== null")
    change_mw, _, shortfall_mw = page.evaluate("plots.map((plot) => plot.scales.y.max)")
    assert change_mw < 30 and shortfall_mw >= 480


def test_axes_follow_the_zoom(page):
    page.evaluate(f"""async () => {{
        const {{ createReportCharts }} = await import("/console/desk/report_charts.js");
        const rows = [["desk", 500, 20, 20], ...Array(9).fill(["desk", 24, 20, 20])];
        const store = ({CREATE_STORE})(rows);
        Object.assign(store.capacity, {{ up_mw: 400, down_mw: 400 }});
        for (const report of store.reports) {{
            report.shortfall_mw = report.target_mw - report.expected_mw;
            report.shortfall_by_cause_mw = {{ capacity: report.shortfall_mw }};
        }}
        store.reports[5].metered_home_fraction = 0.6;
        window.plots = [];
        const construct = (Plot, options) => plots[plots.push(new Plot(...options)) - 1];
        window.uPlot = new Proxy(uPlot, {{ construct }});
        window.renderCharts = ((charts) => {{
            document.querySelector("main").replaceChildren(...charts.elements);
            return () => charts.render(store);
        }})(createReportCharts());
        renderCharts();
    }}""")
    page.wait_for_function("() => plots.length === 3 && plots[2].scales.y.max >= 480")

    page.evaluate("plots.forEach((plot) => plot.setScale('x', { min: 12, max: 36 }))")
    page.evaluate("renderCharts()")

    page.wait_for_function("() => plots[0].scales.y.max < 30 && plots[2].scales.y.max < 6")
    assert page.evaluate("plots[2].scales.y.max") >= 4
    counts = page.evaluate("plots[0].data.slice(3).map((row) => row.filter(Boolean).length)")
    assert counts == [9, 1]  # metered, and partly metered


def describe_metered_target(page, **fields):
    script = f"""async (fields) => {{
        const {{ describeTracking }} = await import("/console/desk/headlines.js");
        const store = ({CREATE_STORE})([["desk", -20, -20, -20]]);
        store.capacity.lapsed_home_count = 0;
        Object.assign(store.reports[0], {{ fallback_mw: 0, metered_net_export_mw: 30 }}, fields);
        return describeTracking(store)[0];
    }}"""
    return page.evaluate(script, fields)


def test_net_export_is_judged_by_its_meters_while_the_baseline_moves(page):
    under_cloud = {"target_net_export_mw": 30, "metered_mw": -14}

    assert describe_metered_target(page, **under_cloud, metered_net_export_mw=30.18) == "On target"
    assert describe_metered_target(page, target_net_export_mw=30, metered_net_export_mw=24) == (
        "Meters disagree"
    )


@pytest.mark.parametrize("target_net_export_mw", [None, 30])
def test_too_few_meters_confirm_no_target(page, target_net_export_mw):
    few_meters = {"metered_home_fraction": 0.6, "metered_net_export_mw": None, "metered_mw": -12}

    state = describe_metered_target(page, target_net_export_mw=target_net_export_mw, **few_meters)

    assert state == "Not metered"
