"""Tokens that are limited to resources, and each resource's admission limit."""

import pytest

from cellvpp.api.admission import AdmissionControl, ApiLimits
from cellvpp.api.errors import ApiError
from cellvpp.errors import InputError
from cellvpp.protocol.requests import GetCapacity, ListReports, ListResources
from cellvpp.runtime.tokens import add_personal_token
from checks.harness.api import TOKENS, start_fake_cluster
from checks.harness.processes import run_async

LIMITED_TOKENS, TOKEN = add_personal_token(TOKENS, "north desk", "dispatch", (), ("north",))


@run_async
async def test_limited_token_is_served_only_for_its_resource():
    async with start_fake_cluster(tokens_by_node={0: LIMITED_TOKENS}) as cluster:
        cluster.add_report(resource="north")
        cluster.add_report(resource="south")

        async def get_status_code(method, path, **body):
            return (await cluster.send_request(method, path, TOKEN, json=body or None))[0]

        target = {"request_id": "a", "export_change_mw": 1}
        assert await get_status_code("POST", "/v1/dispatches", **target) == 403
        assert await get_status_code("POST", "/v1/dispatches", **target, resource="south") == 403
        assert await get_status_code("PUT", "/v1/resources/south/schedule", blocks=[]) == 403
        assert await get_status_code("PUT", "/v1/resources/north", feeders=[1]) == 403
        for path in ("capacity", "dispatches", "dispatches.csv", "dispatches/stream", "overview"):
            assert await get_status_code("GET", f"/v1/{path}") == 403
            assert await get_status_code("GET", f"/v1/{path}?resource=south") == 403
        for path in ("feeders", "homes/1", "operations", "resources/south"):
            assert await get_status_code("GET", f"/v1/{path}") == 403
        assert await get_status_code("GET", "/v1/capacity?resource=*") == 403
        assert cluster.nodes[0].requests == []
        assert await get_status_code("GET", "/v1/dispatches/2") == 403
        assert await get_status_code("POST", "/v1/dispatches", **target, resource="north") == 200
        for path in ("dispatches/1", "capacity?resource=north", "status"):
            assert await get_status_code("GET", f"/v1/{path}") == 200


@run_async
async def test_overview_of_a_limited_token_has_no_view_of_the_plant_or_of_another_resource():
    async with start_fake_cluster(tokens_by_node={0: LIMITED_TOKENS}) as cluster:
        _, overview = await cluster.send_request("GET", "/v1/overview?resource=north", TOKEN)
        requests = {
            (type(each), getattr(each, "resource", None)) for each in cluster.nodes[0].requests
        }
        _, unlimited = await cluster.send_request("GET", "/v1/overview?resource=north")
        _, cached = await cluster.send_request("GET", "/v1/overview?resource=north", TOKEN)

    assert requests == {(ListResources, None), (GetCapacity, "north"), (ListReports, "north")}
    assert None not in unlimited.values()
    assert (overview["is_token_limited"], unlimited["is_token_limited"]) == (True, False)
    for each in (overview, cached):
        assert (each["plant_capacity"], each["feeders"], each["model"]) == (None, None, None)
        assert [view["name"] for view in each["resources"]["resources"]] == ["north"]
    assert [view["name"] for view in unlimited["resources"]["resources"]] == ["north", "south"]


@run_async
async def test_metrics_have_the_shortfall_of_a_resource():
    async with start_fake_cluster() as cluster:
        cluster.add_report(resource="north", shortfall_mw=2.5)
        _, text = await cluster.send_request("GET", "/metrics")
    assert 'cellvpp_resource_shortfall_mw{resource="north"} 2.5' in text


def test_operate_token_cannot_be_limited():
    with pytest.raises(InputError, match="whole network"):
        add_personal_token(TOKENS, "operator", "operate", (), ("north",))


def test_exhausted_budget_of_one_resource_leaves_the_others_intact():
    admission = AdmissionControl(TOKENS, ApiLimits(writes_per_s=2), lambda: 0.0)
    for resource in ("north", "north", "south"):
        admission.check_resource_rate("Bearer a", resource)
    with pytest.raises(ApiError, match="per second for 'north'"):
        admission.check_resource_rate("Bearer a", "north")
