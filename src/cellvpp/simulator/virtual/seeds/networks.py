"""Draws an OpenDSS network with what no generated grid has, and the given numbers of devices.

That is regulators with delays, reactive feeders, three-phase homes beside single-phase ones, homes
without a device, large customers, and an appliance that starts and ends.
"""

import random
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from cellvpp.grid.spec import GridCounts, GridSpec
from cellvpp.simulator.field_settings import ProfileFile
from cellvpp.simulator.scenario import Scenario

_MV_KV: Final = 11
_PT_RATIO: Final = 1000 * _MV_KV / 3**0.5 / 100  # so that 100 V are 1 pu
_DEVICE_W: Final = 5000  # a typical home's, by which impedances scale
_PROFILE_STEP_S: Final = 20
_PROFILE_HOME_COUNT: Final = 5  # more than a seed's model changes can remove


def replace_network(scenario: Scenario, repair_at_s: float, directory: Path) -> Scenario:
    """Write the network, its register and its load profiles to `directory`."""
    rng, counts = random.Random(f"network {scenario.seed}"), scenario.grid.resolve_counts()
    script = _Script(rng, counts, is_balanced=scenario.grid.phases != 3)
    for feeder in range(counts.feeders):
        script.add_feeder(feeder)
    paths = [directory / name for name in ("network.dss", "register.csv", "loads.csv")]
    texts = (
        script.lines,
        _draw_register(rng, counts, script.homes),
        _draw_profiles(rng, script, scenario.start_time_s, repair_at_s),
    )
    for path, lines in zip(paths, texts, strict=True):
        path.write_text("\n".join(lines) + "\n")
    profiles = ProfileFile(str(paths[2]), ignore_columns=("*",))  # of homes that a change removes
    return replace(
        scenario,
        grid=GridSpec(seed=scenario.seed, network=str(paths[0]), register=str(paths[1])),
        field=replace(scenario.field, load_profiles=profiles, silent_homes=rng.random() < 0.4),
    )


class _Script:
    def __init__(self, rng: random.Random, counts: GridCounts, is_balanced: bool) -> None:
        self._rng, self._counts, self._is_balanced = rng, counts, is_balanced
        self.lines: list[str] = []
        self.homes: list[str] = []  # which may get devices
        self.large_loads_kw: dict[str, float] = {}

    def add_feeder(self, feeder: int) -> None:
        rng, counts, bus = self._rng, self._counts, f"source{feeder}"
        source = f"vsource.{bus}" if feeder else "circuit.seed"
        self.lines.append(f"new {source} bus1={bus} basekv={_MV_KV} pu=1 mvasc3=1e5 mvasc1=1e5")
        # The impedance over which all of the feeder's devices move its voltage by 1 pu.
        base_ohm = (1000 * _MV_KV) ** 2 / (_DEVICE_W * counts.homes / counts.feeders)
        reactance_pu = rng.uniform(0.08, 0.2) if rng.random() < 0.4 else rng.uniform(0.005, 0.02)
        impedance_ohm = base_ohm * complex(rng.uniform(0.005, 0.05), reactance_pu)
        bus = self._add_line(bus, f"trunk{feeder}", impedance_ohm, 100)
        if rng.random() < 0.5:
            bus = self._add_regulator(bus)
        for cell in range(counts.cells // counts.feeders):
            bus = self._add_line(bus, f"pole{feeder}_{cell}", base_ohm * (0.002 + 0.002j), 100)
            self._add_cell(bus, counts.homes // counts.cells)

    def _add_line(self, parent: str, bus: str, impedance_ohm: complex, rating_a: float) -> str:
        resistance, reactance = impedance_ohm.real, impedance_ohm.imag
        self.lines.append(
            f"new line.{bus} bus1={parent} bus2={bus} length=1 normamps={rating_a} c1=0 c0=0 "
            f"r1={resistance} x1={reactance} r0={3 * resistance} x0={3 * reactance}"
        )
        return bus

    def _add_regulator(self, parent: str) -> str:
        bus, rng = f"{parent}_regulated", self._rng
        self.lines += [
            f"new transformer.{bus} buses=[{parent} {bus}] conns=[wye wye] "
            f"kvs=[{_MV_KV} {_MV_KV}] kvas=[2000 2000] xhl=0.1 %loadloss=0.01 numtaps=16",
            f"new regcontrol.{bus} transformer={bus} winding=2 ptratio={_PT_RATIO} "
            f"vreg={rng.choice((98, 100, 101))} band=2 delay={rng.choice((5, 15, 30))} tapdelay=2",
        ]
        return bus

    def _add_cell(self, pole: str, home_count: int) -> None:
        rng, root = self._rng, f"{pole}_lv"
        large_kw = round(rng.uniform(22, 45), 1) * (rng.random() < 0.15)
        rating_kva = 25 + home_count * rng.uniform(3, 6) + large_kw
        self.lines.append(
            f"new transformer.{root} buses=[{pole} {root}] conns=[delta wye] xhl=4 %loadloss=1.2 "
            f"kvs=[{_MV_KV} {rng.choice((0.405, 0.415))}] kvas=[{rating_kva} {rating_kva}]"
        )
        trunk = self._add_line(root, f"{pole}_trunk", rng.uniform(0.2, 1) * (0.06 + 0.02j), 200)
        impedance_ohm, rating_a = rng.uniform(0.2, 1) * (0.1 + 0.02j), rng.choice((50, 120))
        spur = self._add_line(trunk, f"{pole}_spur", impedance_ohm, rating_a)
        if large_kw:
            self.large_loads_kw[f"{pole}_large"] = large_kw
            self.lines.append(f"new load.{pole}_large bus1={trunk} kv=0.4 kw={large_kw} pf=0.95")
        for index in range(home_count + rng.choice((0, 0, 4))):
            name, bus = f"{pole}_home{index}", rng.choice((trunk, spur))
            self.homes += [name] * (index < home_count)
            connection = f"bus1={bus} kv=0.4"
            if not self._is_balanced and (index == 0 or rng.random() < 0.6):
                connection = f"bus1={bus}.{rng.choice((1, 1, 2, 3))} phases=1 kv=0.23"
            self.lines.append(f"new load.{name} {connection} kw=1 pf=0.95")


def _draw_register(rng: random.Random, counts: GridCounts, homes: list[str]) -> list[str]:
    solar, batteries, chargers = (
        set(rng.sample(homes, count))
        for count in (counts.solar_systems, counts.batteries, counts.ev_chargers)
    )
    return [
        "name,solar_kw,battery_kw,battery_kwh,ev_charger_kw",
        *(
            f"{name},{rng.choice((5, 8)) if name in solar else ''},"
            f"{'5,13' if name in batteries else ','},{7.2 if name in chargers else ''}"
            for name in homes
        ),
    ]


def _draw_profiles(
    rng: random.Random, script: _Script, start_s: float, repair_at_s: float
) -> list[str]:
    """Each large customer draws its stated load. One appliance switches once, before the repair."""
    switch_s = start_s + rng.uniform(0, repair_at_s - _PROFILE_STEP_S)
    loads_kw = rng.choice(((0.3, 7.3), (7.3, 0.3)))
    switched, *others = rng.sample(script.homes, _PROFILE_HOME_COUNT)
    steady_kw = dict.fromkeys(others, 1.0) | script.large_loads_kw
    return [
        ",".join(["time_s", *(f"{name} (kW)" for name in (switched, *steady_kw))]),
        *(
            ",".join(map(str, (time_s, loads_kw[time_s > switch_s], *steady_kw.values())))
            for time_s in range(0, 86_400, _PROFILE_STEP_S)
        ),
    ]
