import httpx
from prometheus_client.parser import text_string_to_metric_families

from checks.harness.processes import block_until
from tests.live_cluster import start_cluster, write_scenario


def test_metrics_show_what_operator_limits_withhold_and_the_voltage_extremes(tmp_path):
    limit = {"kind": "operator_limit", "at_s": 0}
    events = [
        {"kind": "ev_surge", "at_s": 0, "ev_chargers": 100},
        limit | {"name": "no-export", "feeders": [0], "export_limit_mw": 0},
        limit | {"name": "no-import", "feeders": [1], "import_limit_mw": 0},
    ]
    grid = {"homes": 400, "feeders": 2, "ev_chargers": 100}
    with (
        start_cluster(
            tmp_path / "data", "--scenario", write_scenario(tmp_path, grid=grid, events=events)
        ) as cluster,
        httpx.Client(headers={"Authorization": f"Bearer {cluster.token}"}, trust_env=False) as http,
    ):
        values = {}

        def has_both_limits():
            text = http.get(f"{cluster.urls[0]}/metrics").text
            for family in text_string_to_metric_families(text):
                values.update(
                    {(each.name, *each.labels.values()): each.value for each in family.samples}
                )
            return (
                values.get(("cellvpp_curtailed_solar_mw", "operator"), 0) > 0.05
                and values[("cellvpp_withheld_ev_mw",)] > 0.02
            )

        block_until(has_both_limits, 0.5)
    assert values["cellvpp_curtailed_solar_mw", "dispatch"] == 0
    assert 0 < values[("cellvpp_totals_age_seconds",)] < 90
    assert 0.94 < values["cellvpp_voltage_pu", "min"] < values["cellvpp_voltage_pu", "max"] < 1.1
