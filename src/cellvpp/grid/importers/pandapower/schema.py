"""The tables, columns and power flow options that the reader understands.

A column is modelled, inert or unmodelled. pandapower itself reads no other column, so any other
is only listed; it remains in the engine's tables, where an effect would fail the comparison.
"""

from typing import Any, Final

from cellvpp.grid.importers.network import Network

BUS_COLUMNS: Final = ("bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus")

_POWER: Final = "p_mw q_mvar sn_mva scaling controllable min_p_mw max_p_mw min_q_mvar max_q_mvar"
_PHASE_POWER: Final = "sn_mva scaling type " + " ".join(
    f"p_{phase}_mw q_{phase}_mvar sn_{phase}_mva" for phase in "abc"
)
_TAPS: Final = " ".join(
    f"{tap}_{name}"
    for tap in ("tap", "tap2")
    for name in ("side", "neutral", "pos", "step_percent", "step_degree", "changer_type")
)

MODELLED_COLUMNS: Final = {
    "bus": "vn_kv",
    "ext_grid": "vm_pu s_sc_max_mva rx_max x0x_max r0x0_max",
    "gen": "vm_pu slack",
    "line": """length_km parallel r_ohm_per_km x_ohm_per_km c_nf_per_km g_us_per_km r0_ohm_per_km
        x0_ohm_per_km max_i_ka df max_loading_percent temperature_degree_celsius alpha""",
    "trafo": f"""sn_mva vn_hv_kv vn_lv_kv vk_percent vkr_percent pfe_kw i0_percent shift_degree
        parallel df max_loading_percent vector_group vk0_percent vkr0_percent mag0_percent mag0_rx
        si0_hv_partial rn_ohm xn_ohm oltc autoTap {_TAPS}""",
    "switch": "element et closed z_ohm in_ka",
    "load": f"{_POWER} const_z_p_percent const_i_p_percent const_z_q_percent const_i_q_percent",
    "sgen": _POWER,
    "storage": f"{_POWER} max_e_mwh",
    "asymmetric_load": _PHASE_POWER,
    "asymmetric_sgen": _PHASE_POWER,
    "shunt": "p_mw q_mvar vn_kv step max_step",
}

# An element is refused if one of these is true.
UNMODELLED_COLUMNS: Final = {
    "line": ("tdpf",),
    "trafo": ("tap_dependency_table", "tap2_dependency_table", "tap_dependent_impedance"),
    "sgen": ("reactive_capability_curve",),
    "shunt": ("step_dependency_table",),
}

# Labels, including those of SimBench and of the PowerFactory converter.
_LABELS: Final = """name in_service type std_type zone geo description subnet substation voltLvl
    profile phys_type chr_name for_name pf_name sernum folder_id"""

# Data for other calculations, parameters of unmodelled columns, and terms so small that the
# comparison with the engine covers them.
_INERT_COLUMNS: Final = {
    "bus": "min_vm_pu max_vm_pu",
    "ext_grid": f"va_degree slack_weight s_sc_min_mva rx_min x0x_min r0x0_min {_POWER}",
    "gen": f"""{_POWER} slack_weight vn_kv xdss_pu rdss_ohm cos_phi power_station_trafo pg_percent
        min_vm_pu max_vm_pu id_q_capability_characteristic curve_style reactive_capability_curve""",
    "line": """c0_nf_per_km g0_us_per_km endtemp_degree wind_speed_m_per_s wind_angle_degree
        conductor_outer_diameter_m air_temperature_degree_celsius solar_absorptivity emissivity
        reference_temperature_degree_celsius solar_radiation_w_per_sq_m r_theta_kelvin_per_mw
        mc_joule_per_m_k""",
    "trafo": """tap_min tap_max tap2_min tap2_max id_characteristic_table power_station_unit
        pt_percent leakage_resistance_ratio_hv leakage_reactance_ratio_hv autoTapSetp
        autoTapSide""",
    "sgen": """k rx current_source generator_type lrc_pu max_ik_ka kappa curve_style
        id_q_capability_characteristic""",
    "storage": "min_e_mwh soc_percent efficiency_percent self-discharge_percent_per_day",
    "asymmetric_sgen": "current_source",
    "shunt": "id_characteristic_table",
}

# Options that the reader follows, that its model covers either way, or that only tune the solver.
_ACCEPTED_OPTIONS: Final = """consider_line_temperature switch_rx_ratio enforce_p_lims
    enforce_q_lims voltage_depend_loads trafo_model trafo3w_losses calculate_voltage_angles
    run_control algorithm init init_vm_pu init_va_degree max_iteration tolerance_mva numba
    check_connectivity lightsim2grid use_umfpack permc_spec v_debug only_v_results recycle delta_q
    tdpf_delay_s tdpf_update_r_theta"""
_DEFAULT_ONLY_OPTIONS: Final = {
    "trafo_loading": "current",
    "tdpf": False,
    "distributed_slack": False,
    "neglect_open_switch_branches": False,
}


def list_known_columns(table: str) -> set[str]:
    names = f"{MODELLED_COLUMNS[table]} {_INERT_COLUMNS.get(table, '')} {_LABELS}".split()
    return {*names, *UNMODELLED_COLUMNS.get(table, ()), *BUS_COLUMNS}


def is_element_table(table: Any) -> bool:
    return not {"in_service", *BUS_COLUMNS}.isdisjoint(getattr(table, "columns", ()))


def report_unknown_content(net: Any, network: Network) -> None:
    """Refuse unmodelled options, and list the columns and data tables that are ignored."""
    for option, value in net.user_pf_options.items():
        is_default = option in _DEFAULT_ONLY_OPTIONS and value == _DEFAULT_ONLY_OPTIONS[option]
        if not is_default and option not in _ACCEPTED_OPTIONS.split():
            network.add_unmodelled("an entry of user_pf_options", f"{option} = {value}")
    for name, table in net.items():
        if name in MODELLED_COLUMNS:
            for column in sorted(set(table.columns) - list_known_columns(name), key=str):
                if table[column].notna().any():
                    statement = "columns that pandapower does not read are ignored"
                    network.warnings.add(statement, f"{name}.{column}")
        elif name == "profiles" or not (getattr(table, "empty", True) or is_element_table(table)):
            network.assumptions.add("tables that a power flow does not read are ignored", name)
