"""Solves a street with OpenDSS's own volt-var control."""

import numpy as np
import opendssdirect as dss


def solve_opendss_voltages_pu(script, grid, load_w, export_w, is_energised):
    """Return the LV voltages with the solar power of each energised home at `export_w`."""
    rating_kva = grid.homes.solar_w / 1000
    dss.Text.Commands("clear\n" + script)
    for home in range(grid.home_count):
        name = grid.get_home_name(home)
        dss.Text.Command(f"edit load.{name} kw={load_w[home] / 1000} pf=0.95 vminpu=0.5 vmaxpu=1.5")
        if not is_energised[home]:
            continue
        dss.Circuit.SetActiveElement(f"load.{name}")
        dss.Text.Command(
            f"new pvsystem.{name} phases=1 bus1={dss.CktElement.BusNames()[0]} kv=0.23 "
            f"kva={rating_kva[home]} kvarmax={rating_kva[home]} kvarmaxabs={rating_kva[home]} "
            f"pmpp={max(export_w[home], 1) / 1000} %cutin=0 %cutout=0 vminpu=0.5 vmaxpu=1.5"
        )
    dss.Text.Commands("set voltagebases=[11 0.39837]\ncalcvoltagebases")
    if is_energised.any():
        dss.Text.Commands(
            "new xycurve.a npts=6 xarray=[0.5 0.9 0.9565 1.0435 1.1217 1.5] "
            "yarray=[0.44 0.44 0 0 -0.6 -0.6]\n"
            "new invcontrol.a mode=voltvar vvc_curve1=a refreactivepower=varmax deltaq_factor=0.2 "
            "varchangetolerance=0.001 voltagechangetolerance=0.00001"
        )
    dss.Text.Commands("set maxcontroliter=1000 maxiterations=100\nsolve")
    assert dss.Solution.Converged()
    voltages_v = np.array(dss.Circuit.AllBusVMag())
    return voltages_v[voltages_v < 400] / 230
