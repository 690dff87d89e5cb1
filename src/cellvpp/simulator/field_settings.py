"""The scenario's `[field]` table, and the values that each field model stands for."""

from pathlib import Path
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from cellvpp.errors import InputError
from cellvpp.grid.series.options import TableOptions
from cellvpp.leases.terms import LeaseClass
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import Fraction

FieldModelName = Literal["ideal", "realistic"]
Span = tuple[float, float]  # each home or device draws a fixed value uniformly from it


class FieldModel(NamedTuple):
    """The defaults are the ideal field. An error is uniform within plus or minus its value."""

    # Of batteries, EV chargers and solar: half is dead time, and half the lag's time constant.
    response_s: tuple[Span, Span, Span] = ((0.0, 0.0), (0.0, 0.0), (0.0, 0.0))
    has_ev_current_steps: bool = False
    link_delay_s: Span = (0.0, 0.0)  # in each direction
    unresponsive_fraction: float = 0.0
    offline_fraction: float = 0.0
    mean_offline_s: float = 600.0
    meter_gain_error: float = 0.0
    availability_error: float = 0.0  # of a curtailed inverter's available power
    voltage_error_pu: float = 0.0
    settle_s: float | None = None  # to be inside a lower limit; None: `Timing.margins.settle_s`
    simulates_morning: bool = False  # for the batteries' initial energy

    def count_initially_offline(self, home_count: int) -> int:
        """Return how many of the grid's first `home_count` homes are offline at the start."""
        return int(self.offline_fraction * home_count)


FIELD_MODELS: Final = {
    "ideal": FieldModel(),
    "realistic": FieldModel(
        response_s=((0.5, 2.0), (3.0, 10.0), (2.0, 15.0)),
        has_ev_current_steps=True,
        link_delay_s=(0.1, 2.0),
        unresponsive_fraction=0.1,
        offline_fraction=0.03,
        meter_gain_error=0.02,
        availability_error=0.05,
        voltage_error_pu=0.002,
        settle_s=15.0,
        simulates_morning=True,
    ),
}


class ProfileFile(TableOptions, frozen=True):
    """A table of meter data with the options that it needs, or an OpenDSS file."""

    path: str

    @classmethod
    def create(cls, file: "ProfileFile | str") -> "ProfileFile":
        return cls(path=file) if isinstance(file, str) else file


def _resolve_path(file: ProfileFile | str | None, directory: Path) -> ProfileFile | str | None:
    if isinstance(file, ProfileFile):
        return replace(file, path=str((directory / file.path).resolve()))
    return None if file is None else str((directory / file).resolve())


class FieldSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Only fleets read these. Every key but `model` overrides the model."""

    model: FieldModelName = "ideal"
    unresponsive_fraction: Fraction | None = None
    response_time_factor: Annotated[float, msgspec.Meta(ge=0, le=10)] = 1.0
    polled_fraction: Fraction = 0.0  # of the homes without a battery
    polled_battery_fraction: Fraction = 0.0  # of the homes with one
    poll_interval_s: Annotated[float, msgspec.Meta(ge=10, le=1800)] = 300.0
    silent_homes: bool = False  # every home without a device sends nothing
    battery_state_of_charge: Fraction | None = None  # of the capacity, but at least the reserve
    noncompliant_fraction: Fraction = 0.0  # of solar systems
    impedance_error: Annotated[float, msgspec.Meta(gt=-1, le=10)] = 0.0
    phase_error_fraction: Fraction = 0.0  # of single-phase homes
    volt_var: bool = False
    volt_watt: bool = False
    fixed_volt_var_fraction: Fraction = 1.0  # of homes, whose gateway cannot disable `volt_var`
    load_profiles: ProfileFile | str | None = None  # a string is a path
    solar_profiles: ProfileFile | str | None = None
    pulse_fraction: Fraction = 1.0  # of direct homes, whose controller can end a pulse by itself

    @property
    def has_wrong_records(self) -> bool:
        return bool(self.impedance_error or self.phase_error_fraction)

    def resolve_paths(self, directory: Path) -> "FieldSettings":
        return replace(
            self,
            load_profiles=_resolve_path(self.load_profiles, directory),
            solar_profiles=_resolve_path(self.solar_profiles, directory),
        )

    def check_phase_count(self, phase_count: int) -> None:
        if self.phase_error_fraction and phase_count == 1:
            raise InputError(
                f"phase_error_fraction = {self.phase_error_fraction:g} needs a three-phase grid, "
                "but this one is balanced; for a preset, set grid.phases = 3"
            )

    def create_model(self) -> FieldModel:
        model, factor = FIELD_MODELS[self.model], self.response_time_factor
        battery_s, ev_s, solar_s = ((low * factor, high * factor) for low, high in model.response_s)
        if self.unresponsive_fraction is not None:
            model = model._replace(unresponsive_fraction=self.unresponsive_fraction)
        return model._replace(response_s=(battery_s, ev_s, solar_s))

    def count_initially_online(self, home_count: int) -> int:
        return home_count - self.create_model().count_initially_offline(home_count)

    @property
    def polled_fractions(self) -> tuple[float, float]:
        return self.polled_fraction, self.polled_battery_fraction

    def extend_timing(self, timing: Timing) -> Timing:
        """Raise each `settle_s` to the model's, and the grant lease to cover it."""
        settle_s = FIELD_MODELS[self.model].settle_s or 0
        if any(self.polled_fractions) and not timing.polled:
            default = LeaseClass()
            scale = self.poll_interval_s / default.renewal_s
            polled = LeaseClass(*(scale * value_s for value_s in msgspec.structs.astuple(default)))
            timing = replace(
                timing, polled=replace(polled, settle_s=max(polled.settle_s, settle_s))
            )
        return timing.extend_settle_time(settle_s)


IDEAL_FIELD: Final = FieldSettings()
