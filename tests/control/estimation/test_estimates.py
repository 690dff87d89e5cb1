"""What reports say of the homes that a head cannot reach."""

import pytest
from msgspec.structs import replace

from cellvpp.audit.records import Lapses
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Envelopes, Telemetry
from cellvpp.protocol.messages import Summary
from cellvpp.protocol.requests import GetReport
from cellvpp.protocol.views import Report
from cellvpp.simulator.field_events import CloudEdge, CutCells, FieldLink
from tests.control.cell.test_validation import alter_frames
from tests.control.model_change.support import list_faults
from tests.control.support import restart_every_node, start_cluster
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import EXTENSION_S

LOAD_NOISE_MW = 0.06


def measure_net_export_mw(cluster):
    total_w = 0
    for shard in cluster.fleet.machine.simulations.values():
        shard.homes.actuate_devices()
        powers = shard.homes.equipment.powers
        total_w += int(powers.actual_w.sum()) - int(powers.load_w.sum())
    return total_w / 1e6


def measure_change_mw(cluster):
    total_w = 0
    for shard in cluster.fleet.machine.simulations.values():
        shard.homes.actuate_devices()
        total_w += shard.homes.audit._tracking.measure_interval().true_w
    return total_w / 1e6


def check_range(report, true_mw):
    low_mw, high_mw = report.expected_range_mw
    assert low_mw - LOAD_NOISE_MW < true_mw < high_mw + LOAD_NOISE_MW


def read_metered_report(cluster, report):
    cluster.run_for(4)
    return cluster.send_request(GetReport(report.sequence), Report)


def test_metered_net_export_includes_an_estimate_for_a_few_offline_homes():
    cluster = start_cluster([FieldLink(at_s=0, offline=0.04)])
    cluster.run_for(20 + EXTENSION_S)
    report = read_metered_report(cluster, cluster.post_target(-2.0))
    assert report.metered_net_export_mw == pytest.approx(measure_net_export_mw(cluster), abs=0.02)


@pytest.mark.parametrize(
    "cut", [CutCells(at_s=11, cells=1), CutCells(at_s=0, cells=1, link="feeder")]
)
def test_metered_net_export_is_unknown_without_many_homes(cut):
    cluster = start_cluster([cut])
    cluster.feeder_links.set_cuts([cut] if cut.link == "feeder" else [])
    cluster.post_target(0)
    cluster.run_for(8)
    report = read_metered_report(cluster, cluster.post_target(-2.0))
    assert report.metered_mw < -1
    assert report.metered_net_export_mw is None


@pytest.mark.parametrize("event", [FieldLink(at_s=0, offline=0.2), CutCells(at_s=0.5, cells=2)])
def test_absolute_target_allows_for_homes_that_no_new_head_has_heard_from(event):
    cluster = start_cluster([event])
    cluster.post_target(0)
    restart_every_node(cluster)
    cluster.run_for(20 + EXTENSION_S)
    request = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
    cluster.send_request(request, Report)
    assert measure_net_export_mw(cluster) == pytest.approx(1.0, abs=LOAD_NOISE_MW)


def test_new_cell_head_continues_the_fallback_of_single_offline_homes():
    cluster = start_cluster([FieldLink(at_s=0, offline=0.2)])
    cluster.run_for(20 + EXTENSION_S)
    before = cluster.post_target(-2.0)
    restart_every_node(cluster)
    assert before.fallback_mw < -0.3
    assert cluster.post_target(-2.0).fallback_mw == pytest.approx(before.fallback_mw, rel=0.15)


def test_new_cell_head_estimates_cells_that_were_lost_with_the_old_one():
    cluster = start_cluster([CutCells(at_s=0, cells=2)])
    restart_every_node(cluster)
    cluster.run_for(15)
    check_range(cluster.post_target(-2.0), measure_change_mw(cluster))


@pytest.mark.parametrize("has_lease_end", [False, True])
def test_new_dispatcher_head_estimates_a_shard_that_was_lost_with_the_old_one(has_lease_end):
    cluster = start_cluster()
    before = cluster.post_target(0)
    if not has_lease_end:
        alter_frames(cluster, Telemetry, lambda frame: replace(frame, lease_end_s=None))
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Summary) and packet.message.shard == 0
    )
    restart_every_node(cluster)
    report = cluster.post_target(-2.0)
    assert report.unavailable_cell_count > 0
    assert report.baseline_mw == pytest.approx(before.baseline_mw, rel=0.02)
    # No lapse is in doubt if the gateways state that the leases are live.
    assert (report.unconfirmed_mw == 0) if has_lease_end else (report.unconfirmed_mw < -0.1)
    check_range(report, measure_change_mw(cluster))


@pytest.mark.parametrize("target_mw", [-0.1, 0, 0.3])
def test_range_includes_the_previous_setpoints_of_single_homes_that_miss_a_dispatch(target_mw):
    cluster = start_cluster([FieldLink(at_s=0.1, offline=0.1)])
    cluster.post_target(-3.0)
    cluster.run_for(0.1)
    for _ in range(2):  # before and after the homes are known to be offline
        report = cluster.post_target(target_mw)
        check_range(report, measure_change_mw(cluster))
        cluster.run_for(5)


def test_no_lapse_is_offset_while_an_unreachable_shard_renews_its_leases():
    cluster = start_cluster()
    shard = cluster.topology.shards[0]

    def measure_dispatch_after(delay_s):
        cluster.run_for(delay_s)
        report = cluster.post_target(-2.0)
        true_mw = measure_change_mw(cluster)
        check_range(report, true_mw)
        return true_mw

    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Summary) and packet.message.shard == shard.id
    )
    for delay_s in (20 + EXTENSION_S, 6, *[0.9] * 9):
        assert measure_dispatch_after(delay_s) == pytest.approx(-2.0, abs=LOAD_NOISE_MW)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Envelopes) and packet.message.shard == shard.id
    )
    true_mw = [measure_dispatch_after(2) for _ in range(26)]
    assert true_mw[-1] == pytest.approx(-2.0, abs=LOAD_NOISE_MW)


def post_target_before_a_cut(event, target_mw):
    cluster = start_cluster([CloudEdge(at_s=0, duration_s=9, solar_systems=1400, ramp_s=0), event])
    cluster.run_for(8)
    cluster.post_target(target_mw)
    return cluster


def post_targets_after_a_cut(event, first_mw, target_mw):
    """Return three reports. Homes lose contact under `first_mw`, which expires before the last."""
    cluster, reports = post_target_before_a_cut(event, first_mw), []
    cluster.run_for(4)
    for _ in range(3):
        end_s = cluster.loop.now_s + 4
        reports.append(cluster.post_target(target_mw))
        cluster.run_for(end_s - cluster.loop.now_s)
        check_range(reports[-1], measure_change_mw(cluster))
    return reports


@pytest.mark.parametrize(
    ("event", "min_mw"),
    [(CutCells(at_s=8.3, cells=4), -3.4), (FieldLink(at_s=8.3, offline=0.5), -1.9)],
)
def test_range_covers_the_setpoints_of_an_infeasible_target_until_they_expire(event, min_mw):
    """A reboot to the defaults can remove 2 MW, so the range without setpoints is a bound too."""
    report, reference = (post_targets_after_a_cut(event, mw, -0.5)[-1] for mw in (-8, 0))

    assert report.expected_mw > -0.5 - LOAD_NOISE_MW
    assert report.expected_range_mw[0] >= reference.expected_range_mw[0]
    assert report.expected_range_mw[0] > min_mw


# The true change when the unreachable homes fall to their defaults, as a reboot makes them.
CUT_REBOOT = CutCells(at_s=8.3, cells=4), -1.99
OFFLINE_REBOOT = FieldLink(at_s=8.3, offline=0.5), -1.30
WIDE_RANGE = mark_known_issue("the range allows for rated sun and no load in cut-off cells")


@pytest.mark.parametrize(("event", "reboot_mw"), [CUT_REBOOT, OFFLINE_REBOOT])
def test_range_covers_the_true_change_of_a_fall_to_the_defaults(event, reboot_mw):
    cluster = post_target_before_a_cut(event, -8)
    cluster.run_for(28 + EXTENSION_S)
    report = post_targets_after_a_cut(event, -8, -0.5)[-1]

    assert measure_change_mw(cluster) == pytest.approx(reboot_mw, abs=LOAD_NOISE_MW)
    assert report.expected_range_mw[0] < reboot_mw - 0.5 + LOAD_NOISE_MW


@pytest.mark.parametrize(
    ("event", "reboot_mw"), [pytest.param(*CUT_REBOOT, marks=WIDE_RANGE), OFFLINE_REBOOT]
)
def test_range_is_no_wider_than_a_reboot_once_setpoints_have_expired(event, reboot_mw):
    report = post_targets_after_a_cut(event, -8, -0.5)[-1]

    assert report.expected_range_mw[0] > reboot_mw - 0.5 - LOAD_NOISE_MW


@pytest.mark.parametrize("event", [CutCells(at_s=8.3, cells=4), FieldLink(at_s=8.3, offline=0.5)])
def test_range_ends_at_the_target_once_upward_setpoints_have_expired(event):
    """No lapse raises export at noon, so only setpoints move the upper end."""
    *earlier, last = (item.expected_range_mw[1] for item in post_targets_after_a_cut(event, 8, 0.5))

    assert last < 0.5 + LOAD_NOISE_MW < min(earlier)


@pytest.mark.parametrize("event", [CutCells(at_s=0, cells=3), FieldLink(at_s=0, offline=0.3)])
def test_fallback_follows_a_cloud_that_arrives_after_the_lapse(event):
    cluster = start_cluster(
        [event, CloudEdge(at_s=22 + EXTENSION_S, solar_systems=1440, ramp_s=0, irradiance=0.6)]
    )
    cluster.run_for(20 + EXTENSION_S)
    before = cluster.post_target(0)
    cluster.run_for(12)
    after = cluster.post_target(0)
    assert before.fallback_mw < 2 * after.fallback_mw < 0
    assert measure_change_mw(cluster) == pytest.approx(0, abs=0.1 * -before.fallback_mw)


@pytest.mark.parametrize("cell_count", [3, 7])
def test_plant_keeps_its_target_when_lapsed_homes_return_between_targets(cell_count):
    cluster = start_cluster([CutCells(at_s=0, duration_s=20 + EXTENSION_S, cells=cell_count)])
    cluster.run_for(19.5 + EXTENSION_S)
    assert cluster.post_target(-3.0).fallback_mw < -0.5
    cluster.run_for(6)
    assert measure_change_mw(cluster) == pytest.approx(-3.0, abs=0.03)


def test_no_lapse_is_offset_while_a_shard_is_partitioned_from_the_dispatcher():
    cluster = start_cluster(nodes=6)
    placement = cluster.settings.placement
    dispatcher_nodes = set(placement[DISPATCHER_GROUP])
    shard_nodes = max(
        (set(placement[shard.cell_group]) - dispatcher_nodes for shard in cluster.topology.shards),
        key=len,
    )
    cluster.network.drop_rules.append(
        lambda packet: all(
            {packet.source, packet.destination} & side for side in (dispatcher_nodes, shard_nodes)
        )
    )
    true_mw = []
    for _ in range(12):
        cluster.run_for(3)
        cluster.post_target(-1.0, placement[DISPATCHER_GROUP][0])
        true_mw.append(measure_change_mw(cluster))
    if list_faults(cluster, Lapses):
        pytest.fail("the partitioned shard did not renew its leases")
    assert true_mw[1:] == pytest.approx([-1.0] * 11, abs=LOAD_NOISE_MW)


def test_range_covers_the_lapses_of_offline_homes_in_an_unreachable_shard():
    cluster = start_cluster([FieldLink(at_s=0, offline=1.0)])
    cluster.network.drop_rules.append(lambda packet: isinstance(packet.message, Summary))
    for _ in range(18):
        cluster.run_for(4)
        check_range(cluster.post_target(0), measure_change_mw(cluster))


def test_homes_that_were_offline_before_a_shard_is_cut_off_cause_no_false_offset():
    cluster = start_cluster([FieldLink(at_s=0, offline=0.08)])
    cluster.run_for(20 + EXTENSION_S)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Summary) and packet.message.shard == 0
    )
    true_mw = []
    for _ in range(12):
        cluster.run_for(4)
        cluster.post_target(-1.0)
        true_mw.append(measure_change_mw(cluster))
    assert true_mw == pytest.approx([-1.0] * 12, abs=2 * LOAD_NOISE_MW)
