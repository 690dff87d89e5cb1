"""What CSIP-AUS clients received, against the leases on the wire and the cluster's charges."""

from collections.abc import Iterator

import numpy as np

from checks.promises.csip_clients import Schedule
from checks.promises.desk import CLIENT_LIMIT_PATH
from checks.promises.live_envelopes import DIRECTIONS
from checks.promises.promise import CSIP_GATEWAY, INTERVAL_S, POLLED_TERMS, Results
from checks.promises.record import UNKNOWN, Exchange, Record, get_token_key


def check_controls_fit_leases(record: Record) -> Results:
    """P1: each control and default that a client received fits one that a node had sent."""
    token_times = record.get_token_times()
    rounds = record.group_frames_by_link("Envelopes")[0, CSIP_GATEWAY]
    register = record.group_frames_by_link("HomeRegister")[0, CSIP_GATEWAY][0]
    initial_exports_w = register.fields.get("initial_export_w", 0 * register["home_ids"])
    for home, exchanges in record.client_exchanges.items():
        sent_s = np.array([frame.sent_s for frame in rounds])
        expiries_s = np.array(
            [
                token_times[get_token_key(each)] + float(each["polled_duration_s"].max())
                for each in rounds
            ]
        )
        limits_w, defaults_w = (
            np.array(
                [
                    [
                        each[name][home] if name in each.fields else UNKNOWN
                        for name in map(pattern.format, DIRECTIONS)
                    ]
                    for each in rounds
                ]
            )
            for pattern in ("{}_limit_w", "default_{}_w")
        )
        initial_w = [
            initial_exports_w[register["home_ids"] == home].item(),
            0,
        ]
        for exchange in exchanges:
            received, was_sent = Schedule(), sent_s < exchange.finished_s
            received.apply_response(exchange)
            if exchange.status == 200 and exchange.path.endswith("/dderc"):
                yield (
                    (
                        received.default_w <= np.max([initial_w, *defaults_w[was_sent]], axis=0)
                    ).all(),
                    f"home {home} got the default {received.default_w}",
                )
            for control in received.controls.values():
                is_covering = was_sent & (limits_w >= control.limits_w).all(axis=1)
                is_covering &= expiries_s >= control.end_time - record.wall_clock_offset_s
                yield is_covering.any(), f"home {home} got {control}"


def check_clients_are_charged(record: Record) -> Results:
    """P2: `permitted_export_mw` covers the limits that clients follow, across a gateway's crash."""
    views = [
        each for each in record.exchanges if (each.path, each.status) == (CLIENT_LIMIT_PATH, 200)
    ]
    views = [view for view in views if not view.response["unreported_shard_count"]]
    # A view is as old as the newest round, so it need not cover a limit that has since risen.
    times_s = np.array([view.finished_s for view in views])
    totals_w = np.zeros(len(views), int)
    for exchanges in record.client_exchanges.values():
        limits_w = [
            [
                schedule.get_export_limit_w(time_s + record.wall_clock_offset_s)
                for time_s, schedule in _replay_schedule(exchanges, times_s - age_s)
            ]
            for age_s in (0, INTERVAL_S, 2 * INTERVAL_S)
        ]
        totals_w += np.min(limits_w, axis=0)
    for view, followed_w in zip(views, totals_w, strict=True):
        permitted_w = round(1e6 * view.response["permitted_export_mw"])
        yield (
            followed_w <= permitted_w,
            f"{followed_w} W followed, {permitted_w} W permitted at {view.finished_s:.2f} s",
        )


def check_clients_keep_service(record: Record) -> Results:
    """A registration survives the gateway's crash, and a fault of one node lapses no client."""
    outages = [phase for phase in record.phases if not phase.is_tolerated]
    times_s = [
        time_s
        for phase in record.phases
        for time_s in np.arange(phase.started_s, phase.recovered_s + INTERVAL_S, 0.5)
        if not any(
            outage.started_s <= time_s < outage.recovered_s + POLLED_TERMS["lease_s"]
            for outage in outages
        )
    ]
    for home, exchanges in record.client_exchanges.items():
        for each in exchanges:
            is_early = (each.path, each.status) == ("/edev", 503)  # before the first register
            yield each.status < 400 or is_early, f"home {home} got {each.status} for {each.path}"
        for time_s, schedule in _replay_schedule(exchanges, times_s):
            control = schedule.find_control(time_s + record.wall_clock_offset_s)
            yield control is not None, f"home {home} had no control at {time_s:.2f} s"


def _replay_schedule(
    exchanges: list[Exchange], times_s: list[float]
) -> Iterator[tuple[float, Schedule]]:
    """Yield each of the increasing `times_s`, with the client's schedule at that time."""
    schedule, pending = Schedule(), exchanges[::-1]
    for time_s in times_s:
        while pending and pending[-1].finished_s <= time_s:
            schedule.apply_response(pending.pop())
        yield time_s, schedule
