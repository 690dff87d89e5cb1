"""Small networks as CSV tables."""

import csv

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid

# The homes of each cell of each feeder.
VILLAGE = {
    "north": {"mill": ["ash", "birch"], "school": ["cedar"]},
    "south": {"harbour": ["elm", "fir"], "quay": ["Straße 1"]},
}


def write_tables(directory, feeders=VILLAGE, **columns):
    """Each of `columns` of homes.csv is a mapping from a home's name to its value."""
    buses = [("name", "voltage_kv", "source_voltage_pu")]
    branches = [("name", "from_bus", "to_bus", "resistance_ohm", "reactance_ohm", "rating_kva")]
    homes = [("name", "bus", "solar_kw", "ev_charger_kw", *columns)]
    for feeder, cells in feeders.items():
        buses.append((feeder, 11, 1.0))
        for cell, names in cells.items():
            buses.append((f"{cell} bus", 0.4, ""))
            branches.append((cell, feeder, f"{cell} bus", 0.01, 0.03, 100))
            for name in names:
                values = (column.get(name, "") for column in columns.values())
                homes.append((name, f"{cell} bus", 8, 7, *values))
    for name, rows in (("buses", buses), ("branches", branches), ("homes", homes)):
        with (directory / f"{name}.csv").open("w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows(rows)
    return directory


def import_tables(directory, feeders=VILLAGE, **columns):
    write_tables(directory, feeders, **columns)
    return import_cluster_grid(directory, GridSpec(network=str(directory)), Planning()).source
