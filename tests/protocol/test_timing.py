import msgspec
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseClass, LeaseMargins
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

SHORTEST_S = {"request_timeout_s": 1, "report_cutoff_s": 0.5, "renewal_s": 0.5, "retry_s": 0.1}


@pytest.mark.parametrize(
    "timing",
    [
        Timing(renewal_s=60, envelope_lease_s=180, grant_lease_s=300),
        Timing(renewal_s=10, envelope_lease_s=30, grant_lease_s=60, margins=LeaseMargins(0.1)),
        Timing(**SHORTEST_S),
    ],
    ids=["long-renewal", "large-drift", "shortest"],
)
def test_every_dispatch_is_delivered_with_extreme_timing(timing):
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=400, feeders=1), timing=timing))
    cluster.wait_until_ready()
    for _ in range(30):
        assert cluster.post_target(-0.1).delivered_mw == pytest.approx(-0.1, rel=0.1)
        cluster.run_for(4)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"retry_s": 3}, "retry_s = 3 must be below report_cutoff_s = 2"),
        ({"renewal_s": 0.25}, "retry_s = 0.5 must be below renewal_s = 0.25"),
        ({"report_cutoff_s": 5}, "report_cutoff_s = 5 must be below request_timeout_s"),
        ({"target_validity_s": 1}, "request_timeout_s = 3.5 must be below target_validity_s"),
        ({"dispatch_interval_s": 20}, "dispatch_interval_s = 20 must be below target_validity_s"),
        (
            {"renewal_s": 600, "envelope_lease_s": 1800, "grant_lease_s": 3000},
            "target_validity_s must be at least 24.8",
        ),
    ],
)
def test_contradictory_timing_is_refused(values, message):
    with pytest.raises(InputError, match=message):
        Timing(**values)


def test_no_model_is_compiled_with_timeouts_of_milliseconds():
    timing = Timing(request_timeout_s=35e-4, report_cutoff_s=2e-3, retry_s=5e-4)
    with pytest.raises(InputError, match=r"request_timeout_s must be at least 1 .* not 0\.0035"):
        VirtualCluster(Scenario(grid=GridSpec(homes=400, feeders=1), timing=timing))


@pytest.mark.parametrize(
    ("lease_s", "renewal_s", "message"),
    [
        (0.002, 0.001, r"polled.renewal_s must be at least 1 second, not 0\.001"),
        (4, 2, "polled.lease_s must be at least 6 seconds, .* not 4"),
    ],
)
def test_no_model_is_compiled_with_a_polled_lease_that_is_too_short(lease_s, renewal_s, message):
    timing = Timing(polled=LeaseClass(lease_s, renewal_s))  # a stored model still opens
    with pytest.raises(InputError, match=message):
        VirtualCluster(Scenario(grid=GridSpec(homes=400, feeders=1), timing=timing))


def test_report_grace_of_an_earlier_release_is_read_and_no_new_file_has_it():
    timing = msgspec.convert({"report_grace_s": 0.01}, Timing)
    assert msgspec.to_builtins(timing)["report_grace_s"] == 0.01  # a model's digest covers it
    assert "report_grace_s" not in msgspec.to_builtins(Timing())
