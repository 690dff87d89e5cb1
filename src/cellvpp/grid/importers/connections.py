"""Sorting a network's loads and devices into homes and uncontrolled power."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from itertools import product
from typing import Final

import numpy as np

from cellvpp.grid.importers.network import (
    ALL_PHASES,
    MAX_VOLTAGE_PU,
    Device,
    Findings,
    ImportOptions,
    Load,
    Network,
    list_phases,
)
from cellvpp.grid.importers.radial import RadialNetwork
from cellvpp.grid.importers.refusal import build_refusal
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
    FIXED_ROW_COUNT,
    Homes,
)
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    MAX_HOME_POWER_W,
    SOLAR,
    ComplexArray,
)

MAX_HOME_LOAD_W: Final = 20_000
_MAX_HOME_DEVICE_W: Final = 70_000  # what a three-phase service of 100 A carries
_DEFAULT_BATTERY_HOURS: Final = 2
_RANGE_PER_RATING: Final = {BATTERY: 2, EV_CHARGER: 1, SOLAR: 1}
_UNCONTROLLED: Final = "not a home, so uncontrolled, anywhere from 0 to its size in the file"


class Connections:
    """What is connected to each traced bus.

    `loads` are the homes, ordered by bus. `fixed_power`, of shape (rows, buses, 3), is everything
    else that can vary. `charging_var`, per bus and phase, is the capacitance of feeder lines.
    """

    def __init__(
        self,
        network: Network,
        radial: RadialNetwork,
        skipped_roots: Collection[int],
        compute_load_bound_va: Callable[[int], complex],
        options: ImportOptions,
    ) -> None:
        self._radial = radial
        self._is_balanced = network.phase_count == 1
        self._options = options
        self.assumptions, self.warnings = Findings(), Findings()
        self.fixed_power = np.zeros((FIXED_ROW_COUNT, len(radial.buses), 3))
        self.unbalanced_power = np.zeros_like(self.fixed_power)  # its part on one or two phases
        self.metered_power = np.zeros_like(self.fixed_power)  # its part from homes' own loads
        self.charging_var = np.zeros(len(radial.buses))
        self.unbalanced_charging_var = np.zeros(len(radial.buses), np.complex128)  # as `Charging`
        self.loads: list[Load] = []
        self._excess_devices: list[tuple[Device, int]] = []  # with the watts beyond control
        self._controlled_devices: list[tuple[Device, int]] = []  # with the watts under control
        self.has_customer_groups = False
        loads_by_root = defaultdict(list)
        for load in map(self._scale_to_max_voltage, network.loads):
            root = radial.find_cell_root(load.bus)
            is_aggregate = load.customer_count > 1 and root not in (None, -1)
            self.has_customer_groups |= is_aggregate
            loads_by_root[root].append(
                self._cover_customers(load, compute_load_bound_va) if is_aggregate else load
            )
        for load in (*loads_by_root.pop(-1, ()), *network.fixed_loads):
            self.assumptions.add(_UNCONTROLLED, load.name)
            self._add_fixed_load(load)
        for root, loads in loads_by_root.items():
            if root is not None and root in skipped_roots:
                self._reserve_skipped_cell(root, loads, compute_load_bound_va(len(loads)))
            elif root is not None:
                self.loads += loads
        self._reserve_unknown_powers(network)
        self.uncontrolled_roots = self._find_uncontrolled_roots(
            network, {*loads_by_root, *skipped_roots}
        )
        self.has_skipped_homes = not loads_by_root.keys().isdisjoint(skipped_roots)
        self.has_uncontrolled_areas = bool(self.uncontrolled_roots or skipped_roots)
        self.loads.sort(key=lambda load: radial.get_bus(load.bus))
        self.home_bus = np.array([radial.get_bus(load.bus) for load in self.loads], np.int32)
        self.metered_load_w = np.zeros(len(self.loads))  # each home's part of `metered_power`
        feeders = {radial.buses[bus].source for bus in self.home_bus}
        for index, source in enumerate(network.sources):
            if index not in feeders:
                self.warnings.add("source supplies no home, so left out", source.name)
        self.homes = self._attach_devices(network.devices)
        self._add_shunts(network)

    def _find_uncontrolled_roots(self, network: Network, other_roots: set[int | None]) -> list[int]:
        """Return the first bus of each transformer area that has power, but no home."""
        radial, roots = self._radial, []
        elements: list[Load | Device] = [*network.fixed_loads, *network.devices]
        used_roots = {radial.find_cell_root(element.bus) for element in elements}
        for root in sorted({bus.cell_root for bus in radial.buses} - {-1, *other_roots}):
            statement = "no load below it, so no cell"
            if root in used_roots:
                statement = "no home below it, so no cell; its MV bus has limits that protect it"
                roots.append(root)
            self.assumptions.add(statement, radial.buses[root].branch.name)
        return roots

    def reserve_excess_loads(self, compute_load_bound_va: Callable[[int], complex]) -> None:
        """Count as fixed power the part of the homes' loads in the file that exceeds the bound."""
        homes_by_source = defaultdict(list)
        for home, (load, bus) in enumerate(zip(self.loads, self.home_bus.tolist(), strict=True)):
            if load.power_va and not is_too_large(load):
                homes_by_source[self._radial.buses[bus].source].append(home)
        for homes in homes_by_source.values():
            loads = [self.loads[home] for home in homes]
            bounds_va = np.array([compute_load_bound_va(i + 1) for i in range(len(loads))])
            lag_ratio = 0 if self._is_balanced else bounds_va[0].imag / bounds_va[0].real
            excesses_va = _compute_excess_va(loads, bounds_va)
            for home, load, excess_va in zip(homes, loads, excesses_va, strict=True):
                # Negative watts are the home's own generation, which its export limit governs.
                leading_va = 1j * _compute_leading_var(load, lag_ratio)
                if abs(excess_va - leading_va) >= 1:
                    self.assumptions.add(
                        "its load in the file beyond the bound is reserved", load.name
                    )
                    excess = load._replace(power_va=excess_va, opposite_va=leading_va)
                    self._add_metered_load(home, excess)

    def _add_metered_load(self, home: int, load: Load) -> None:
        bus = self.home_bus[home]
        before = self.fixed_power[:, bus].copy()
        self._add_fixed_load(load)
        added = self.fixed_power[:, bus] - before
        self.metered_power[:, bus] += added
        self.metered_load_w[home] += added[FIXED_LOAD_W].sum()

    def _compute_voltage_factor(self, element: Load | Device) -> float:
        """Return the element's power at the highest voltage, over its rated power."""
        response, bus = element.voltage_response, self._radial.find_bus(element.bus)
        if response is None or bus is None:
            return 1
        return response.compute_peak_factor(self._radial.buses[bus].voltage_v)

    def _scale_to_max_voltage(self, load: Load) -> Load:
        if (factor := self._compute_voltage_factor(load)) == 1:
            return load
        return load._replace(
            power_va=factor * load.power_va,
            opposite_va=factor * load.opposite_va,
            profile_va=None if load.profile_va is None else factor * load.profile_va,
        )

    def _cover_customers(self, load: Load, compute_load_bound_va: Callable[[int], complex]) -> Load:
        """Return `load` with at least the bound of its other customers. The bound is concave."""
        statement = "several customers, so their load bound is reserved if it exceeds the load"
        self.assumptions.add(statement, f"{load.name} ({load.customer_count})")
        others_va = compute_load_bound_va(load.customer_count) - compute_load_bound_va(1)
        stated_va, opposite_va = load.power_va, load.opposite_va
        return load._replace(
            power_va=complex(
                max(stated_va.real, others_va.real), max(stated_va.imag, others_va.imag)
            ),
            opposite_va=complex(
                min(stated_va.real, opposite_va.real), min(stated_va.imag, opposite_va.imag)
            ),
        )

    def _add_fixed_load(self, load: Load) -> None:
        if (bus := self._radial.find_bus(load.bus)) is None:
            return
        phases = list_phases(load.phases)
        tables = [self.fixed_power] + [self.unbalanced_power] * (len(phases) < 3)
        for power_va in filter(None, (load.power_va, load.opposite_va)):
            active_row = FIXED_LOAD_W if power_va.real > 0 else FIXED_GENERATION_W
            reactive_row = FIXED_LOAD_VAR if power_va.imag > 0 else FIXED_GENERATION_VAR
            for table, phase in product(tables, phases):
                table[active_row, bus, phase] += abs(power_va.real) / len(phases)
                table[reactive_row, bus, phase] += abs(power_va.imag) / len(phases)

    def _add_shunts(self, network: Network) -> None:
        for shunt in network.shunts:
            if (index := self._radial.find_bus(shunt.bus)) is None:
                continue
            bus = self._radial.buses[index]
            power_va = shunt.phases.bit_count() * bus.voltage_v**2 * shunt.admittance_s.conjugate()
            if shunt.is_line_charging and bus.cell_root < 0:
                self.charging_var[index] -= power_va.imag / 3
                squares = bus.phasors[list_phases(shunt.phases)] ** 2
                self.unbalanced_charging_var[index] -= power_va.imag * squares.mean()
                power_va = power_va.real
            self._add_fixed_load(Load("", shunt.bus, MAX_VOLTAGE_PU**2 * power_va, shunt.phases))

    def _reserve_skipped_cell(self, root: int, loads: list[Load], load_bound_va: complex) -> None:
        """Each load stays at its own bus, so that the losses of its cables are reserved too."""
        bus = self._radial.buses[root]
        loads = [load._replace(phases=load.phases or ALL_PHASES) for load in loads]
        file_load_va = 0j
        for load in loads:
            if is_too_large(load):
                self._add_fixed_load(load)
                continue
            drawn_va = complex(max(load.power_va.real, 0), max(load.power_va.imag, 0))
            file_load_va += drawn_va
            self._add_fixed_load(load._replace(power_va=load.power_va - drawn_va))
        total_va = complex(
            max(load_bound_va.real, file_load_va.real), max(load_bound_va.imag, file_load_va.imag)
        )
        for load in loads:
            self._add_fixed_load(Load("", load.bus, total_va / len(loads), load.phases))
        name = f"{bus.branch.name} ({len(loads)} connection points)"
        self.warnings.add("skipped cells get no envelopes and count as uncontrolled load", name)

    def _reserve_unknown_powers(self, network: Network) -> None:
        """Reserve the rating of each skipped cell with such an element, in both directions."""
        elements_by_root = defaultdict(list)
        for element in network.unknown_powers:
            if (root := self._radial.find_cell_root(element.bus)) is not None:
                elements_by_root[root].append(element)
        for root, elements in elements_by_root.items():
            bus, names = self._radial.buses[root], dict.fromkeys(each.name for each in elements)
            if bus.parent < 0:  # it has its own source, so no other cell shares its supply
                continue
            if math.isinf(bus.branch.rating_a):
                findings = Findings()
                findings.add(f"no size, and {bus.branch.name} has no rating to bound it", *names)
                raise build_refusal("a skipped cell's power cannot be reserved:", findings)
            rating_va = bus.phases.bit_count() * bus.voltage_v * bus.branch.rating_a
            power_va = rating_va * complex(any(each.has_active_power for each in elements), 1)
            self._add_fixed_load(Load("", bus.name, power_va, bus.phases, -power_va))
            self.warnings.add("unknown power, so its cell's rating is reserved", *names)

    def reserve_large_loads(self) -> None:
        """Count as fixed power each load too large for a home, and what no envelope controls.

        The customer's meter measures that load, so leases reserve it only while it is unread.
        """
        for home, load in enumerate(self.loads):
            if is_too_large(load):
                self.warnings.add(
                    "too large for a home; its load in the file is reserved as uncontrolled load",
                    f"{load.name} ({load.power_va.real / 1000:.0f} kW)",
                )
                self._add_metered_load(home, load)
        for device, power_w in self._controlled_devices:
            self._reserve_fixed_var(device, power_w)
        for device, excess_w in self._excess_devices:
            self.warnings.add(
                f"power beyond a home's control range of {MAX_HOME_POWER_W:,} W is uncontrolled",
                f"{device.name} ({excess_w / 1000:g} kW)",
            )
            self._reserve_device(device, excess_w)

    def _attach_devices(self, devices: list[Device]) -> Homes:
        homes_by_bus: dict[int | None, list[int]] = defaultdict(list)
        for home, bus in enumerate(self.home_bus.tolist()):
            homes_by_bus[bus].append(home)
        rating_w = np.zeros((KIND_COUNT, len(self.loads)), np.int32)
        battery_wh = np.zeros(len(self.loads), np.int32)
        free_range_w = np.full(len(self.loads), MAX_HOME_POWER_W)
        unassigned_w: dict[tuple[int | None, int], float] = defaultdict(float)  # by bus and kind
        for device in devices:
            if device.home is None:
                unassigned_w[self._radial.find_bus(device.bus), device.kind] += device.power_w
        for device in devices:
            homes = homes_by_bus[device_bus := self._radial.find_bus(device.bus)]
            mean_w = unassigned_w[device_bus, device.kind] / max(len(homes), 1)
            candidates = [
                home
                for home in homes
                if self.loads[home].phases == device.phases
                and _may_belong_to(device, self.loads[home], mean_w)
            ]
            if not candidates:
                self.assumptions.add(_UNCONTROLLED, device.name)
                self._reserve_device(device, device.power_w)
                continue
            if device.kind in self._options.replaced_kinds:
                self.assumptions.add("replaced by the stated penetration", device.name)
                continue
            home = candidates[rating_w[device.kind, candidates].argmin()]
            power_w = min(
                round(device.power_w), free_range_w[home] // _RANGE_PER_RATING[device.kind]
            )
            free_range_w[home] -= power_w * _RANGE_PER_RATING[device.kind]
            rating_w[device.kind, home] += power_w
            if device.kind == BATTERY and power_w:
                battery_wh[home] += round(power_w * self._compute_battery_hours(device))
            self._controlled_devices.append((device, power_w))
            if excess_w := round(device.power_w) - power_w:
                self._excess_devices.append((device, excess_w))
        return Homes(rating_w[SOLAR], rating_w[BATTERY], battery_wh, rating_w[EV_CHARGER])

    def _reserve_fixed_var(self, device: Device, power_w: float) -> None:
        """An envelope limits only active power, so the var of `power_w` is uncontrolled."""
        if max(map(abs, device.fixed_var)) >= 1:
            statement = (
                "a fixed power factor or kvar is reserved at full output, which lowers limits"
            )
            self.assumptions.add(statement, device.name)
            share = power_w / device.power_w if device.power_w else 1
            power_va, opposite_va = (-1j * share * var for var in device.fixed_var)
            self._add_fixed_load(Load("", device.bus, power_va, device.phases, opposite_va))

    def _compute_battery_hours(self, device: Device) -> float:
        if device.energy_wh:
            return min(device.energy_wh / device.power_w, 1000)  # keeps watt-hours within 32 bits
        self.assumptions.add(f"no capacity, taken as {_DEFAULT_BATTERY_HOURS} hours", device.name)
        return _DEFAULT_BATTERY_HOURS

    def _reserve_device(self, device: Device, power_w: float) -> None:
        """Reserve `power_w` of the device's power, and the same share of its reactive power."""
        factor = self._compute_voltage_factor(device)
        power_w *= factor
        share = power_w / device.power_w if device.power_w else factor
        power_va, opposite_va = -1j * share * device.reactive_var, -1j * share * device.opposite_var
        self._add_fixed_load(Load(device.name, device.bus, power_va, device.phases, opposite_va))
        if device.kind != SOLAR:
            self._add_fixed_load(Load(device.name, device.bus, power_w, device.phases))
        if device.kind != EV_CHARGER:
            self._add_fixed_load(Load(device.name, device.bus, -power_w, device.phases))


def _may_belong_to(device: Device, load: Load, mean_w: float) -> bool:
    """A small load on the bus of a large device is a plant's auxiliary supply, and not its home.

    A plant may have many inverters, so `mean_w` is the bus's power of that kind for each load.
    """
    if device.home is not None:
        return device.home == load.name
    is_small = max(device.power_w, mean_w) <= _MAX_HOME_DEVICE_W
    return is_small or abs(load.power_va.real) > MAX_HOME_LOAD_W


def _compute_excess_va(loads: list[Load], bounds_va: ComplexArray) -> ComplexArray:
    """Return each load's largest excess in any period. `bounds_va[k]` is for k + 1 homes.

    The largest load of a period comes first, so what is left keeps to the bound in any subset.
    """
    profiles = ([load.power_va] if load.profile_va is None else load.profile_va for load in loads)
    load_va = np.stack(np.broadcast_arrays(*profiles), axis=1)  # (periods, loads)
    reactive_ratio = bounds_va[0].imag / bounds_va[0].real
    # The least load at the bound's power factor that has as many watts and var.
    required_w = np.maximum(load_va.real, load_va.imag / (reactive_ratio or math.inf)).clip(0)
    order = np.argsort(-required_w, kind="stable")
    total_w = np.take_along_axis(required_w, order, 1).cumsum(axis=1)
    total_w += np.minimum.accumulate(bounds_va.real - total_w, axis=1).clip(max=0)
    covered_w = np.take_along_axis(np.diff(total_w, prepend=0), np.argsort(order), 1)
    excess_va = load_va - covered_w * complex(1, reactive_ratio)
    return np.asarray(excess_va.real.max(0, initial=0) + 1j * excess_va.imag.max(0, initial=0))


def _compute_leading_var(load: Load, reactive_ratio: float) -> float:
    """Return the least var of `load` beside the bound's, whose lag can relieve another phase."""
    load_va = np.array([load.power_va]) if load.profile_va is None else load.profile_va
    difference_var = load_va.imag - reactive_ratio * load_va.real.clip(0)
    return float(difference_var.min(initial=min(load.power_va.imag, load.opposite_va.imag, 0)))


def is_too_large(load: Load) -> bool:
    return abs(load.power_va.real) > MAX_HOME_LOAD_W or load.customer_count > 1
