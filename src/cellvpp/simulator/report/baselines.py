"""A run's service and voltages beside those of its baselines, as a table of text."""

from typing import Final

from cellvpp.simulator.report.figures import MISSING, format_energy
from cellvpp.simulator.summary import Baseline, Summary

_TITLES: Final = {"uncontrolled": "No control", "fixed": "Fixed 1.5 kW"}


def list_baseline_rows(summary: Summary) -> list[list[str]]:
    """Return a header and one row per figure, or nothing for a run without baselines."""
    if not summary.baselines:
        return []
    runs: list[Summary | Baseline] = [summary, *summary.baselines.values()]
    columns = [_list_figures(run, summary.solar_available_mwh) for run in runs]
    header = ["", "cellvpp", *(_TITLES[name] for name in summary.baselines)]
    return [header, *([label, *(column[label] for column in columns)] for label in columns[0])]


def _list_figures(run: Summary | Baseline, solar_available_mwh: float) -> dict[str, str]:
    curtailed_fraction = run.curtailed_mwh / (solar_available_mwh or 1)
    excursions, lowest_pu, highest_pu = run.excursions, run.voltage_pu["min"], run.voltage_pu["max"]
    return {
        "Solar curtailed": f"{curtailed_fraction:.1%}",
        "EV energy delivered": format_energy(run.ev_delivered_mwh or 0),
        "Vehicles undercharged": f"{run.ev_undercharged_count:,} of {run.ev_departure_count:,}",
        "Voltage range": f"{lowest_pu:.3f} to {highest_pu:.3f} pu" if lowest_pu else MISSING,
        "Excursions": f"{excursions.count:,}" if excursions else MISSING,
        "Cell-seconds outside": f"{excursions.cell_seconds:,.0f}" if excursions else MISSING,
    }
