"""The public networks that envelopes are verified on."""

from pathlib import Path

DATA_DIRECTORY = Path(__file__).resolve().parents[3] / "shared" / "data"

OPENDSS_PATHS = {
    **{
        f"csiro-{name}": DATA_DIRECTORY / "csiro-lv" / name / "Master.dss"
        for name in "ABCEFHJMOQUV"
    },
    "melbourne": DATA_DIRECTORY / "melbourne-lv28" / "Master.txt",
}
FEEDER_PATHS = {
    **{
        f"enwl-{name}": DATA_DIRECTORY / "enwl" / name / "Master.dss"
        for name in ("1-1", "2-1", "3-1", "14-1")
    },
    "melbourne": OPENDSS_PATHS["melbourne"],
}
_DISTRIBUTION_DIRECTORY = DATA_DIRECTORY / "us-feeders/electricdss-tst/Version8/Distrib"
_SMART_DS_DIRECTORY = DATA_DIRECTORY / "us-feeders/disco/tests/data/upgrade-models"
MV_FEEDER_PATHS = {
    "m1": _DISTRIBUTION_DIRECTORY / "EPRITestCircuits/epri_dpv/M1/Master_NoPV.dss",
    "ckt5": _DISTRIBUTION_DIRECTORY / "EPRITestCircuits/ckt5/Master_ckt5.dss",
    "ieee-8500": _DISTRIBUTION_DIRECTORY / "IEEETestCases/8500-Node/Master.dss",
    "p1rdt12732": _SMART_DS_DIRECTORY / "sb10_p1rhs25_1247_trans_301/p1rdt12732/OpenDSS/Master.dss",
    "p7udt173": _SMART_DS_DIRECTORY / "sb10_p7uhs7_1247_trans_301/p7udt173/OpenDSS/Master.dss",
    "smr8": DATA_DIRECTORY / "australian-mv-lv/smr8.dss",
    "hpk11": DATA_DIRECTORY / "australian-mv-lv/hpk11.dss",
    "cre21": DATA_DIRECTORY / "australian-mv-lv/cre21/Master.txt",
}
NOMINAL_VOLTAGES_V = {"ckt5": 240.0}  # where it is not the default
PANDAPOWER_FUNCTIONS = {
    "ieee-european-lv": "ieee_european_lv_asymmetric",
    "cigre-lv": "create_cigre_network_lv",
}
SIMBENCH_CODE = "1-MVLV-rural-all-0-sw"
# At its own 1.05 pu this feeder is at 252.2 V with no load, and unbalanced load alone passes 253 V.
SOURCE_VOLTAGES_PU = {"ieee-european-lv": (1.01, 1.01)}
DEFAULT_NAMES = [*OPENDSS_PATHS, *PANDAPOWER_FUNCTIONS, SIMBENCH_CODE]


def export_network(name, directory):
    """Return the file of a network above, a `pandapower.networks` function or a SimBench code.

    Those that come from a library are written into `directory` once.
    """
    if name in OPENDSS_PATHS:
        return OPENDSS_PATHS[name]
    path = Path(directory) / f"{name}.json"
    if not path.exists():
        import pandapower.networks
        import simbench

        if name[0].isdigit():
            net = simbench.get_simbench_net(name)
            del net["profiles"]
        else:
            net = getattr(pandapower.networks, PANDAPOWER_FUNCTIONS.get(name, name))()
        path.parent.mkdir(parents=True, exist_ok=True)
        pandapower.to_json(net, str(path))
    return path


def export_without_large_loads(name, directory):
    """As `export_network`, but with loads above 20 kW at 1 kW, so a stated bound is all load."""
    path = export_network(name, directory)
    copy_path = Path(directory) / f"{name}-without-large-loads{path.suffix}"
    if name == "csiro-Q" and path.exists():
        copy_path.write_text(f'redirect "{path}"\nedit load.9 kw=1\nedit load.44 kw=1\n')
    elif name == "cigre-lv":
        import pandapower

        net = pandapower.from_json(str(path))
        net.load.loc[net.load.p_mw > 0.02, ["p_mw", "q_mvar"]] = 0.001, 0.0
        pandapower.to_json(net, str(copy_path))
    else:
        return path
    return copy_path
