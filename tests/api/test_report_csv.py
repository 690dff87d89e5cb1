from cellvpp.api.report_csv import COLUMNS


def test_cause_overload_moves_no_column_of_an_earlier_release():
    assert COLUMNS[COLUMNS.index("shortfall_unconfirmed_mw") + 1] == "metered_home_fraction"
    assert COLUMNS[-2:] == ("shortfall_overload_mw", "shortfall_reserve_mw")
