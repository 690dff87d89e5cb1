"""Which grid to run: a generated preset or a user's network. This is the `[grid]` table."""

from fractions import Fraction
from typing import Final, NamedTuple

import msgspec

from cellvpp.errors import InputError

MAX_HOME_COUNT: Final = 1_000_000_000
MAX_HOMES_PER_CELL: Final = 20_000
MAX_CELLS_PER_FEEDER: Final = 2_000
MAX_SIZE_SKEW: Final = 2.0


class GridCounts(NamedTuple):
    """The exact sizes of a generated grid."""

    homes: int
    solar_systems: int
    batteries: int
    ev_chargers: int
    cells: int
    feeders: int


PRESETS: Final = {
    "town": GridCounts(30_000, 24_000, 5_000, 3_000, 150, 9),
    "city": GridCounts(300_000, 240_000, 50_000, 30_000, 1_500, 90),
    "ruvela": GridCounts(3_000_000, 2_400_000, 500_000, 300_000, 15_000, 900),
    "national": GridCounts(30_000_000, 24_000_000, 5_000_000, 3_000_000, 150_000, 9_000),
}
DEFAULT_PRESET: Final = "town"

_PENETRATION_KEYS: Final = ("solar_penetration", "battery_penetration", "ev_penetration")


class GridSpec(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True
):
    """Equal specs give equal grids in every process. An invalid one raises `InputError`."""

    seed: int = 0

    # A generated grid. Counts that are left out keep the preset's proportions.
    preset: str | None = None
    homes: int | None = None
    solar_systems: int | None = None
    batteries: int | None = None
    ev_chargers: int | None = None
    cells: int | None = None
    feeders: int | None = None
    size_skew: float = 0.5  # lognormal sigma of homes per cell and of cells per feeder
    phases: int | None = None  # 3 for unbalanced circuits with single-phase homes; by default 1

    # An imported grid. A penetration is the fraction of homes with that kind of device, and
    # replaces the file's devices of that kind.
    network: str | None = None
    solar_penetration: float | None = None
    battery_penetration: float | None = None
    ev_penetration: float | None = None
    register: str | None = None  # a CSV file with the devices and contracts of its homes
    open_branches: tuple[str, ...] = ()  # by name; they must be open in the real network
    skip_invalid_cells: bool = False
    reduce_load_bound: bool = True  # false refuses a network instead of withholding capacity
    reserve_large_loads: bool = True  # stored files may have either value; an import refuses false

    def __post_init__(self) -> None:
        if not 0 <= self.seed < 2**63:
            raise InputError(f"seed = {self.seed} must be between 0 and 2**63 - 1")
        if self.network is None:
            self._refuse_keys(_PENETRATION_KEYS, "needs grid.network; a preset takes counts")
            self._refuse_keys(("register",), "needs grid.network")
            if self.open_branches:
                raise InputError("grid.open_branches needs grid.network")
            self._validate_preset()
            return
        self._refuse_keys(
            ("preset", "phases", *GridCounts._fields), "cannot be combined with grid.network"
        )
        for key in _PENETRATION_KEYS:
            value = getattr(self, key)
            if value is not None and not 0 <= value <= 1:
                raise InputError(f"grid.{key} = {value} must be between 0 and 1")

    def resolve_counts(self) -> GridCounts:
        """Return the counts of a generated grid, with those left out scaled from the preset."""
        preset = PRESETS[self.preset or DEFAULT_PRESET]

        def resolve(key: str, scale: Fraction, minimum: int = 0) -> int:
            count: int | None = getattr(self, key)
            return (
                max(minimum, round(scale * int(getattr(preset, key)))) if count is None else count
            )

        homes = resolve("homes", Fraction(1))
        scale = Fraction(homes, preset.homes)
        cells = resolve("cells", scale, minimum=self.feeders or 1)
        return GridCounts(
            homes=homes,
            solar_systems=resolve("solar_systems", scale),
            batteries=resolve("batteries", scale),
            ev_chargers=resolve("ev_chargers", scale),
            cells=cells,
            feeders=resolve("feeders", Fraction(cells, preset.cells), minimum=1),
        )

    def _refuse_keys(self, keys: tuple[str, ...], reason: str) -> None:
        for key in keys:
            if getattr(self, key) is not None:
                raise InputError(f"grid.{key} {reason}")

    def _validate_preset(self) -> None:
        if self.preset is not None and self.preset not in PRESETS:
            raise InputError(f"unknown preset {self.preset!r}; choose from {', '.join(PRESETS)}")
        if self.phases not in (None, 1, 3):
            raise InputError(f"grid.phases = {self.phases} must be 1 or 3")
        if not 0 <= self.size_skew <= MAX_SIZE_SKEW:
            raise InputError(
                f"grid.size_skew = {self.size_skew} must be between 0 and {MAX_SIZE_SKEW}"
            )
        counts = self.resolve_counts()
        homes, cells = counts.homes, counts.cells
        for key, minimum, maximum, reason in (
            ("homes", 1, MAX_HOME_COUNT, "home indices have 32 bits"),
            ("solar_systems", 0, homes, "a home has at most one"),
            ("batteries", 0, homes, "a home has at most one"),
            ("ev_chargers", 0, homes, "a home has at most one"),
            (
                "cells",
                -(-homes // MAX_HOMES_PER_CELL),
                homes,
                f"a cell has 1 to {MAX_HOMES_PER_CELL:,} of the {homes:,} homes",
            ),
            (
                "feeders",
                -(-cells // MAX_CELLS_PER_FEEDER),
                cells,
                f"a feeder has 1 to {MAX_CELLS_PER_FEEDER:,} of the {cells:,} cells",
            ),
        ):
            count = getattr(counts, key)
            if not minimum <= count <= maximum:
                raise InputError(
                    f"grid.{key} = {count:,} must be between {minimum:,} and {maximum:,}: {reason}"
                )
