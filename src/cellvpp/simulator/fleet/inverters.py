"""What inverters do apart from their commands: respond to voltage, or ignore their envelope."""

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import SOLAR, Int32Array
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.voltage_response import VoltageResponse


class Inverters:
    def __init__(
        self, homes: Register, field: FieldSettings, generator: np.random.Generator
    ) -> None:
        self._has_ev_steps = field.create_model().has_ev_current_steps
        solar_homes = np.flatnonzero(homes.solar_w)
        count = int(field.noncompliant_fraction * len(solar_homes) + generator.random())
        self.noncompliant_homes = np.sort(generator.choice(solar_homes, count, replace=False))
        self.excess_solar_w = create_sparse_zeros(homes.solar_w.shape, np.int32)
        # A gateway disables the response when it connects a home, if the inverters allow that.
        self.has_volt_var = np.zeros(len(homes.solar_w), np.bool_)
        if fraction := field.volt_var * field.fixed_volt_var_fraction:
            draws = generator.random(len(homes.solar_w)) if fraction < 1 else 0
            self.has_volt_var[:] = draws < fraction
        self.response: VoltageResponse | None = None
        if field.volt_var or field.volt_watt:
            self.response = VoltageResponse(homes, self.has_volt_var, field.volt_watt)

    @property
    def has_overrides(self) -> bool:
        return bool(self.response or len(self.noncompliant_homes))

    def override_powers(self, powers: HomePowers, state: ControllerState) -> None:
        """Change `powers.actual_w` from what the commands give to what the inverters produce."""
        if self.response:
            self.response.limit_powers(powers, state, self._has_ev_steps)
        if len(homes := self.noncompliant_homes):
            limit_w = self.get_solar_limit_w(powers)
            output_w = np.minimum(powers.maximum_w[SOLAR, homes], limit_w[homes])
            self.excess_solar_w[homes] = output_w - powers.actual_w[SOLAR, homes]
            powers.actual_w[SOLAR, homes] = output_w

    def get_solar_limit_w(self, powers: HomePowers) -> Int32Array:
        return self.response.state.solar_limit_w if self.response else powers.maximum_w[SOLAR]
