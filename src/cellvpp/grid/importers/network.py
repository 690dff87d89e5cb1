"""A network as named elements in SI units: what every file reader produces."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.model import DIRECT_CLASS, NO_CAP, NO_GATEWAY
from cellvpp.numerics.arrays import PHASORS, ComplexArray, Float64Array

ALL_PHASES: Final = 0b111
# A delta's line current over its balanced value, at power angles that differ by 24 degrees.
DELTA_CURRENT_RATIO: Final = 1.1
RATED_SWITCH_OHM: Final = 1e-6  # keeps a rated switch as a branch, instead of fusing its buses
MAX_VOLTAGE_PU: Final = 1.2  # at which voltage-dependent power is reserved: the highest valid limit

ZERO_SEQUENCE: Final = 0
POSITIVE_SEQUENCE: Final = 1
NEGATIVE_SEQUENCE: Final = 2
SEQUENCE_PROJECTORS: Final = np.array(
    [np.outer(PHASORS**order, PHASORS**-order) / 3 for order in range(3)]
)


def build_phase_matrix(zero: complex, positive: complex, negative: complex) -> ComplexArray:
    """Return the 3 x 3 phase impedance that has these sequence impedances."""
    return np.asarray(np.dot([zero, positive, negative], SEQUENCE_PROJECTORS.swapaxes(0, 1)))


def compute_sequence_impedances(impedance: ComplexArray) -> ComplexArray:
    """Return the zero, positive and negative sequence of (buses, 3, 3), as (buses, 3)."""
    return np.asarray(np.einsum("sij,bji->bs", SEQUENCE_PROJECTORS, impedance))


def list_phases(mask: int) -> list[int]:
    return [phase for phase in range(3) if mask >> phase & 1]


def build_phase_mask(phases: Iterable[int]) -> int:
    return sum({1 << int(phase) for phase in phases})


class Source(NamedTuple):
    name: str
    bus: str
    base_voltage_v: float  # line to neutral
    voltage_pu: float
    impedance_ohm: ComplexArray  # (3, 3)
    imbalance_pu: float = 0.0  # the most that a phase differs from a balanced supply


class TapControl(NamedTuple):
    """Keeps a branch's `to_bus` within a band, line to neutral. See `Regulators` for the fields."""

    tap_step: float
    min_voltage_v: float
    max_voltage_v: float
    min_tap: float
    max_tap: float
    initial_tap: float = 0.0
    delay_s: float = 15.0
    step_delay_s: float = 2.0
    is_input_tapped: bool = False
    is_per_phase: bool = False
    sensed_phase: int = 0
    tap_reactance_ohm: float = 0.0
    compensation_ohm: tuple[complex, ...] = (0j, 0j, 0j)  # by phase; see `Compensation`

    @property
    def target_v(self) -> float:
        return (self.min_voltage_v + self.max_voltage_v) / 2


class Branch(NamedTuple):
    """A line, closed switch or transformer. Impedance and rating are on the `to_bus` side."""

    name: str
    from_bus: str
    to_bus: str
    impedance_ohm: ComplexArray  # (3, 3)
    rating_a: float
    phases: int = ALL_PHASES
    turns_ratio: float | None = None  # of a transformer: `to_bus` over `from_bus` voltage
    blocks_zero_sequence: bool = False
    phase_shift_deg: float = 0.0  # by which the positive sequence at `to_bus` lags `from_bus`
    neutral_rating_a: float = np.inf
    # (3, 3) the conductors of `from_bus` whose signed sum drives each conductor of `to_bus`: a
    # permutation for a line. None if every conductor keeps its number.
    connection: Float64Array | None = None
    shared_rating_a: float = np.inf  # for the sum over the halves of a centre-tapped winding
    reverse_derating: float = 0.0  # the fraction of `rating_a` that flow to the source cannot use
    tap_control: TapControl | None = None  # `turns_ratio` is then that at tap 0
    extends_busbar: bool = False  # a switch that tracing keeps as a branch only for its rating
    rated_voltage_v: float = 0.0  # of a transformer at `to_bus`, untapped and line to neutral


class VoltageResponse(NamedTuple):
    """Power that may grow as V^2 above `rated_voltage_v`. Voltages are line to neutral."""

    rated_voltage_v: float
    threshold_v: float = 0.0  # on a bus with a lower no-load voltage, the power is constant

    def compute_peak_factor(self, no_load_v: float) -> float:
        """Return the power at the highest voltage, over the rated power."""
        if no_load_v < self.threshold_v:
            return 1
        return max(MAX_VOLTAGE_PU * no_load_v / self.rated_voltage_v, 1) ** 2


class Load(NamedTuple):
    """Consumed power, in total over `phases`. Generation is negative."""

    name: str
    bus: str
    power_va: complex
    phases: int = ALL_PHASES
    opposite_va: complex = 0j  # the extreme watts and var of the other sign, if they change sign
    # The highest watts and var in each period. All loads of a network have the same periods.
    profile_va: ComplexArray | None = None
    voltage_response: VoltageResponse | None = None  # None for constant power
    is_line_to_line: bool = False
    customer_count: int = 1  # that the file has aggregated into this load


class Shunt(NamedTuple):
    bus: str
    admittance_s: complex  # of each phase to ground
    phases: int = ALL_PHASES
    is_line_charging: bool = False  # always connected, unlike a capacitor bank
    is_grounded: bool = False  # a three-phase bank whose star point carries current


class Device(NamedTuple):
    name: str
    bus: str
    kind: int
    power_w: float
    energy_wh: float = 0.0
    phases: int = ALL_PHASES
    home: str | None = None  # the name of its connection point, if the file says
    reactive_var: float = 0.0  # generated at full power, unless a home controls it
    opposite_var: float = 0.0  # the extreme of the other sign, if it both generates and absorbs
    voltage_response: VoltageResponse | None = None  # unless a home controls it
    is_line_to_line: bool = False
    # The extremes that its own fixed power factor or var setting generates, even at a home.
    fixed_var: tuple[float, float] = (0.0, 0.0)


class UnknownPower(NamedTuple):
    """An unmodelled element with no stated size. In a skipped cell, the cell's rating bounds it."""

    name: str
    bus: str
    has_active_power: bool = True  # otherwise only its reactive power is unknown


class Contract(NamedTuple):
    """One home's row of `Contracts`."""

    cap_w: tuple[int, ...] = (NO_CAP, NO_CAP)
    is_opted_out: bool = False
    lease_class: int = DIRECT_CLASS
    gateway: int = NO_GATEWAY


class Defect(NamedTuple):
    """A reason to refuse the network, or to skip the cells that contain `buses`."""

    cause: str
    element: str
    buses: tuple[str, ...]
    is_skippable: bool = True
    affects_only_connections: bool = False  # so it is harmless in a cell with no load or device


class DivergenceError(Exception):
    """A power flow has no solution. The message names the solver."""


# The power flow of a file's own engine. It takes injection points, and the constant power that each
# consumes in each case, of shape (cases, points) in VA, divided equally among the point's phases.
# The file's loads and devices are off, and every shunt of the `Network` is connected. It returns
# phase-to-neutral volts of shape (cases, points, 3), or raises `DivergenceError`.
PowerFlowEngine = Callable[[Sequence[Load], ComplexArray], Float64Array]


class ImportOptions(NamedTuple):
    skip_invalid_cells: bool = False  # keep them as uncontrolled load instead of refusing
    may_withhold: bool = True  # false refuses a network that uncontrolled power can violate
    replaced_kinds: tuple[int, ...] = ()  # the kinds of home device to leave out


class Findings:
    """Element names, grouped by what there is to say about them."""

    def __init__(self) -> None:
        self.names_by_statement: dict[str, list[str]] = defaultdict(list)

    def add(self, statement: str, *names: str) -> None:
        self.names_by_statement[statement].extend(names)

    def format_lines(self, max_name_count: int | None = None) -> list[str]:
        return [
            f"{statement}: {join_names(names, max_name_count)}" if names else statement
            for statement, names in self.names_by_statement.items()
        ]


def join_names(names: Sequence[str], max_name_count: int | None) -> str:
    shown = names[:max_name_count]
    hidden_count = len(names) - len(shown)
    return ", ".join(shown) + (f" and {hidden_count:,} more" if hidden_count else "")


@dataclass
class Network:
    phase_count: int = 1
    sources: list[Source] = field(default_factory=list)
    branches: list[Branch] = field(default_factory=list)
    loads: list[Load] = field(default_factory=list)  # connection points, where they are at LV
    fixed_loads: list[Load] = field(default_factory=list)  # never connection points
    shunts: list[Shunt] = field(default_factory=list)
    devices: list[Device] = field(default_factory=list)
    unknown_powers: list[UnknownPower] = field(default_factory=list)
    nominal_voltages_v: dict[str, float] = field(default_factory=dict)  # by bus, line to neutral
    # The rated primary voltage of each distribution transformer, if a format has no nominal ones.
    distribution_voltages_v: list[float] = field(default_factory=list)
    contracts: dict[str, Contract] = field(default_factory=dict)  # by the name of a load
    site_ratings_kw: dict[str, list[float]] = field(default_factory=dict)  # rows of `SiteRatings`
    opened_branches: list[str] = field(default_factory=list)  # left out on the user's request
    defects: list[Defect] = field(default_factory=list)
    assumptions: Findings = field(default_factory=Findings)  # values that the file leaves open
    warnings: Findings = field(default_factory=Findings)  # elements that get no envelope
    # With the least fraction of `turns_ratio` that the file may mean.
    ambiguous_taps: list[tuple[Branch, float]] = field(default_factory=list)
    earthed_neutral_buses: list[str] = field(default_factory=list)  # other than at star points
    engine: PowerFlowEngine | None = None  # None for a format that has no engine

    def assume_zero_sequence(self, name: str, positive: complex, is_transformer: bool) -> complex:
        """Return a missing zero-sequence impedance. A line's neutral is taken to equal a phase."""
        factor = 1 if is_transformer or self.phase_count == 1 else 4
        if self.phase_count == 3:
            self.assumptions.add(f"zero-sequence impedance = {factor} x positive-sequence", name)
        return factor * positive

    def add_unmodelled(self, description: str, element: str, *buses: str) -> None:
        self.defects.append(Defect(f"{description} is not modelled", element, buses))

    def add_unmodelled_power(
        self, description: str, element: str, *buses: str, has_active_power: bool = True
    ) -> None:
        """Record the defect of an element that may draw or inject any power at `buses`."""
        self.add_unmodelled(description, element, *buses)
        self.unknown_powers += [UnknownPower(element, bus, has_active_power) for bus in buses]

    def add_unmodelled_branch(
        self, description: str, name: str, buses: tuple[str, str], turns_ratio: float | None = None
    ) -> None:
        """Record the defect, and keep the connection so that the buses below have a supply."""
        self.add_unmodelled(description, name, *(buses if turns_ratio is None else buses[1:]))
        impedance_ohm = build_phase_matrix(1e-6, 1e-6, 1e-6)
        self.branches.append(Branch(name, *buses, impedance_ohm, np.inf, turns_ratio=turns_ratio))
