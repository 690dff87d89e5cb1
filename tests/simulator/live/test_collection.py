from cellvpp.audit.records import Lapses
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.live.collection import read_field_records


def test_earlier_run_is_left_out_with_its_start_up_records(tmp_path):
    """Its envelopes at start-up would otherwise be compared with every later headroom."""
    writer = RecordWriter(tmp_path, "gateway-0")
    for origin_s in (100.0, 200.0):
        for time_s in (-5.0, 5.0):
            writer.append([Lapses(0, time_s, 1, 0)], origin_s + time_s)
    writer.close()

    assert [time_s for time_s, _ in read_field_records([tmp_path], 200.0)] == [195.0, 205.0]
