"""Small random pandapower files: a plain network, then edits from pandapower's own lists.

The tables, columns and power flow options come from the library, not from the importer.
"""

import inspect
import re
from copy import deepcopy
from functools import cache, lru_cache
from importlib import import_module

import pandapower
import pandas
from pandapower.control import ConstControl
from pandapower.network_structure import get_structure_dict
from pandapower.timeseries import DFData

from checks.importers.pandapower_solver import RandomStateSolver

UNBALANCED_SHARE = 0.12  # their corner search takes about 10 times as long

# The first pattern that matches `table.column` gives a list of choices or a uniform range.
VALUES = {
    r"changer_type": ["Ratio", "Symmetrical", "Ideal", "Tabular", None],
    r"tap2?_side": ["hv", "lv", None],
    r"tap2?_(pos|neutral|min|max)": [-2, -1, 0, 1, 2],
    r"step_percent": (0.5, 2.5),
    r"vector_group": ["Dyn", "Yzn", "YNyn", "Yyn", "Dd"],
    r"(load|sgen)\.type": ["wye", "delta"],
    r"\.(parallel|step|max_step)$": [1, 2, 3],
    r"shift_degree": [0, 30, 150, 330],
    r"celsius": (-10, 90),
    r"degree": (0, 40),
    r"alpha": (0.003, 0.005),
    r"vm_.*pu": (0.98, 1.04),
    r"s_sc_": (5, 200),
    r"trafo\.sn_mva": (0.04, 0.3),
    r"_(mw|mvar)$": (-0.012, 0.012),
    r"_mva$": (0, 0.02),
    r"vn_hv_kv": (10.6, 11.4),
    r"vn_lv_kv": (0.395, 0.425),
    r"_ka$": (0.02, 0.1),
    r"_nf_": (0, 500),
    r"_us_": (0, 20),
    r"vkr0?_percent": (0.5, 2),
    r"vk0?_percent": (3, 7),
    r"i0_percent": (0, 3),
    r"const_": (0, 50),
    r"percent": (50, 150),
    r"\.[zrx]n?_ohm$": (0, 0.1),
    r"scaling": (-0.5, 2),
    r"\.df$": (0.4, 1),
    r"trafo_model": ["t", "pi"],
    r"trafo_loading": ["current", "power"],
    r"algorithm": ["nr", "bfsw"],
}


def write_file(rng, directory):
    net = create_network(rng)
    for _ in range(rng.integers(2, 14)):
        edit_column(net, rng)
    for edit, probability in ((add_element, 0.08), (set_option, 0.4), (add_time_series, 0.1)):
        if rng.random() < probability:
            edit(net, rng)
    # Empty tables take most of the time to write and read a file.
    for name in [name for name, table in net.items() if getattr(table, "empty", False)]:
        del net[name]
    pandapower.to_json(net, str(directory / "network.json"))
    return directory / "network.json"


def open_solver(path, connection_points, rng):
    net, solutions = parse_network(path.read_text())
    return RandomStateSolver(deepcopy(net), connection_points, rng, solutions)


@lru_cache(1)
def parse_network(text):
    """Return the network, and the cache of solutions that its solvers share."""
    return pandapower.from_json_string(text), {}


get_empty_network = cache(pandapower.create_empty_network)


def choose_item(rng, items):
    return items[rng.integers(len(items))]


def create_network(rng):
    """Return one feeder with one cell. Only elements whose name starts with "home" are in homes."""
    net = deepcopy(get_empty_network())
    source, feeder, busbar, pillar, *ends = pandapower.create_buses(net, 6, [11] * 2 + [0.4] * 4)
    pandapower.create_ext_grid(net, source, s_sc_max_mva=100, rx_max=0.1, x0x_max=1, r0x0_max=0.1)
    pandapower.create_lines_from_parameters(
        net,
        [source, pillar, choose_item(rng, [pillar, ends[0]])],
        [feeder, *ends],
        length_km=rng.uniform(0.05, 1, 3) * [15, 0.3, 0.3],
        r_ohm_per_km=0.4,
        x_ohm_per_km=[0.4, 0.1, 0.1],
        c_nf_per_km=0,
        max_i_ka=0.2,
    )
    net.line = net.line.assign(
        r0_ohm_per_km=1.0,
        x0_ohm_per_km=0.4,
        c0_nf_per_km=0.0,
        temperature_degree_celsius=20.0,
    )
    pandapower.create_transformer_from_parameters(net, feeder, busbar, 0.1, 11, 0.41, 1, 4, 0, 0)
    net.trafo = net.trafo.assign(
        vector_group="Dyn",
        vk0_percent=4.0,
        vkr0_percent=1.0,
        mag0_percent=100.0,
        mag0_rx=0.0,
        si0_hv_partial=0.9,
    )
    for tap in ("tap", "tap2")[: rng.choice(3, p=[0.5, 0.4, 0.1])]:
        net.trafo[[f"{tap}_neutral", f"{tap}_step_degree"]] = 0.0
        for name in ("side", "pos", "step_percent", "changer_type"):
            net.trafo[f"{tap}_{name}"] = draw_value(rng, f"trafo.{tap}_{name}")
    pandapower.create_switches(net, [busbar, pillar, busbar], [pillar, 1, 0], ["b", "l", "t"])
    add_injections(net, rng, ends, [feeder, pillar])
    return net


def add_injections(net, rng, home_buses, other_buses):
    if is_unbalanced := rng.random() < UNBALANCED_SHARE:
        for bus in home_buses:
            power = {f"p_{choose_item(rng, 'abc')}_mw": 0.001}
            pandapower.create_asymmetric_load(net, bus, name=f"home {bus}", **power)
    else:
        net.line.loc[1:, "length_km"] *= 3
        pandapower.create_loads(net, home_buses, 0.001, name=[f"home {bus}" for bus in home_buses])
        pandapower.create_sgen(net, home_buses[1], 0.005, name="home solar")
    tables = ["load", "sgen", "shunt"]
    tables += ["asymmetric_load", "asymmetric_sgen"] if is_unbalanced else ["storage"]
    for table in rng.choice(tables, rng.integers(4)):
        bus = other_buses[0] if table.endswith("load") else choose_item(rng, other_buses)
        power_mva = rng.uniform([0, -1], 1) * (0.3 if bus == other_buses[0] else 0.015)
        infix, share = (f"{choose_item(rng, 'abc')}_", 0.2) if "asym" in table else ("", 1)
        values = dict(zip((f"p_{infix}mw", f"q_{infix}mvar"), share * power_mva, strict=True))
        values |= {"max_e_mwh": 1} if table == "storage" else {}
        getattr(pandapower, f"create_{table}")(net, bus, **values)


@cache
def list_columns(table):
    """Return the type of each column that pandapower documents or creates, by name."""
    schema = getattr(import_module(f"pandapower.network_schema.{table}"), f"{table}_schema")
    documented = {name: str(column.dtype) for name, column in schema.columns.items()}
    return {name: str(dtype) for name, dtype in get_structure_dict()[table].items()} | documented


def draw_value(rng, name, dtype="float"):
    if "bool" in dtype:
        return bool(rng.random() < 0.7)
    values = next((values for pattern, values in VALUES.items() if re.search(pattern, name)), None)
    if values is None:
        values = ["other"] if re.search("str|object", dtype) else (0.1, 0.9)
    return choose_item(rng, values) if isinstance(values, list) else rng.uniform(*values)


def edit_column(net, rng):
    columns = [
        (table, column, dtype)
        for table in get_structure_dict()
        if not getattr(net[table], "empty", True)
        for column, dtype in list_columns(table).items()
        if not re.fullmatch(r"name|geo|et|element|(.*_)?bus", column)
    ]
    table, column, dtype = choose_item(rng, columns)
    frame = net[table]
    missing = False if "bool" in dtype else float("nan")
    values = frame[column].tolist() if column in frame else [missing] * len(frame)
    values[rng.integers(len(frame))] = draw_value(rng, f"{table}.{column}", dtype)
    frame[column] = values


def add_element(net, rng):
    """Add an element of any other table that pandapower has."""
    tables = {
        table: columns
        for table, columns in get_structure_dict().items()
        if isinstance(columns, dict)
        and "in_service" in columns
        and net[table].empty
        and not re.search("load$|sgen|shunt|storage", table)
    }
    table = choose_item(rng, list(tables))
    row = {
        column: rng.integers(4) if "bus" in column else draw_value(rng, column, str(dtype))
        for column, dtype in tables[table].items()
    }
    net[table] = pandas.DataFrame([row | {"in_service": True}])


def set_option(net, rng):
    parameters = inspect.signature(pandapower.runpp).parameters
    defaults = {name: parameter.default for name, parameter in parameters.items()}
    name = choose_item(rng, [*list(defaults)[1:-1], "switch_rx_ratio"])
    net.user_pf_options[name] = draw_value(rng, name, type(defaults.get(name)).__name__)


def add_time_series(net, rng):
    if not net.controller.empty:  # `ConstControl` cannot inspect a row from `add_element`
        return
    for table in ("load", "sgen", "storage"):
        for index in net[table].index[net[table].name.isna()]:
            column = choose_item(rng, ["p_mw", "q_mvar"])
            series = net[table].loc[index, column] * rng.uniform(-1, 2.5, 3)
            source = DFData(pandas.DataFrame({"profile": series}))
            ConstControl(net, table, column, index, profile_name="profile", data_source=source)
