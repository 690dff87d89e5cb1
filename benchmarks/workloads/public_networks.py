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
