from cellvpp.control.host.shedding import LoadShedder, Priority


def apply_load(shedder, seconds, busy_fraction):
    for second in seconds:
        shedder.record_step(second, second)
        shedder.record_step(second + busy_fraction, second + 1)


def test_priorities_are_shed_from_the_lowest_and_restored_within_20_s():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(9), 0.95)
    assert list(filter(shedder.is_shed, Priority)) == [
        Priority.REPLANNING,
        Priority.HISTORY_AND_VIEWS,
    ]
    apply_load(shedder, range(9, 100), 0.95)
    assert all(map(shedder.is_shed, Priority))
    apply_load(shedder, range(100, 120), 0.3)
    assert shedder.shed_count == 0
    assert shedder.has_spare_capacity


def test_busy_process_sheds_nothing_and_has_no_spare_capacity():
    shedder = LoadShedder(0.0)
    apply_load(shedder, range(60), 0.7)
    assert shedder.shed_count == 0
    assert not shedder.has_spare_capacity


def test_one_long_stall_sheds_only_the_lowest_priority():
    shedder = LoadShedder(0.0)
    shedder.record_step(60.0, 60.05)
    assert list(filter(shedder.is_shed, Priority)) == [Priority.HISTORY_AND_VIEWS]
