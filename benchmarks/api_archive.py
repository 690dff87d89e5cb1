"""Times the report archive with 30 days of reports: `python -m benchmarks.api_archive`."""

import gc
import random
import time
import uuid
from datetime import timedelta

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.consensus.blobs import read_part
from cellvpp.control.dispatcher.report_archive import RETAINED_REPORT_COUNT, ReportArchive
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import PowerByKind, ShortfallByCause
from checks.harness.api import START_TIME, create_report


def create_random_report(sequence, rng):
    target_mw, shortfall_mw = round(rng.uniform(-800, 800), 3), round(rng.random(), 6)
    expected_mw, fallback_mw = round(target_mw - shortfall_mw, 6), round(rng.uniform(-90, -70), 6)
    battery_mw, ev_charger_mw = (round(rng.uniform(0, 0.5) * target_mw, 6) for _ in range(2))
    accepted_mw = round(target_mw - fallback_mw, 6)
    return create_report(
        sequence,
        request_id=str(uuid.UUID(int=rng.getrandbits(128))),
        issued_at=START_TIME + timedelta(seconds=4 * sequence + rng.random()),
        target_mw=target_mw,
        target_net_export_mw=None,
        accepted_mw=accepted_mw,
        delivered_mw=round(expected_mw - fallback_mw, 6),
        unconfirmed_mw=round(fallback_mw + rng.uniform(0, 0.5) * target_mw, 6),
        fallback_mw=fallback_mw,
        shortfall_mw=shortfall_mw,
        shortfall_by_cause_mw=ShortfallByCause(stale=shortfall_mw),
        baseline_mw=round(rng.uniform(5000, 6000), 6),
        latency_ms=round(rng.uniform(8, 30), 3),
        metered_mw=round(target_mw + rng.gauss(0, 1), 6),
        metered_net_export_mw=round(rng.uniform(5000, 6000), 6),
        metered_home_fraction=round(rng.gauss(0.97, 1e-4), 6),
        confirmed_mw=round(rng.uniform(0.5, 1) * accepted_mw, 6),
        expected_mw=expected_mw,
        expected_range_mw=tuple(
            round(expected_mw + sign * rng.uniform(5, 40), 6) for sign in (-1, 1)
        ),
        planned_by_kind_mw=PowerByKind(
            battery=battery_mw,
            ev_charger=ev_charger_mw,
            solar=round(accepted_mw - battery_mw - ev_charger_mw, 6),
        ),
        exhaustion_s=float(rng.randrange(600, 7200)),
        recovery_mwh=round(rng.uniform(-500, 500), 9),
        client_id="desk",
    )


def print_timing(label, function, arguments):
    durations_ms = []
    for argument in arguments:
        started_at_s = time.thread_time()
        function(argument)
        durations_ms.append(1000 * (time.thread_time() - started_at_s))
    print_percentiles(f"{label}, CPU time", durations_ms)


def main():
    gc.freeze()  # as a node does once it has started
    rng, archive = random.Random(1), ReportArchive()
    sequences = range(1, RETAINED_REPORT_COUNT + 20_000)
    print_timing("add", archive.add, (create_random_report(index, rng) for index in sequences))
    samples = rng.sample(sequences[30_000:], 200)
    reports = list(map(archive.get, samples))
    print_timing("find, miss", archive.find, map(str, samples))
    print_timing("find, hit", archive.find, (report.request_id for report in reports))
    print_timing("get", archive.get, samples)
    queries = {
        "newest 8": [ListReports(8, descending=True)] * 200,
        "100 by cursor": [ListReports(cursor=sequence) for sequence in samples],
        "100 by time": [ListReports(since=report.issued_at) for report in reports],
        "1000 by cursor": [ListReports(1000, sequence) for sequence in samples],
    }
    for label, arguments in queries.items():
        print_timing(f"page, {label}", archive.list_page, arguments)
    print_timing("create_snapshot", ReportArchive.create_snapshot, [archive] * 20)
    parts = archive.create_snapshot()
    print_timing("restore_snapshot", ReportArchive().restore_snapshot, [parts] * 20)
    print(f"{sum(len(read_part(part)) for part in parts) / 1e6:.1f} MB in {len(parts)} parts")


if __name__ == "__main__":
    main()
