"""Drives the network checkers with scripted powers, with no simulator and no controller."""

from types import SimpleNamespace

import numpy as np

from cellvpp.audit.network.shard import ShardNetwork, TrueWorld
from cellvpp.audit.network.steps import StepChecker
from cellvpp.audit.network.worst_case import WorstCaseChecker
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.tap_changers import TapChangers
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.envelopes.planning import ChangeBound, Planning
from cellvpp.grid.model import POLLED_CLASS, Regulators
from cellvpp.leases.terms import LeaseClass, Token
from cellvpp.numerics.arrays import SOLAR
from cellvpp.protocol.gateway_frames import LEASED
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.fleet.shard import derive_network_limits
from tests.envelopes.model_support import build_single_cell

SOURCE_PU, RESISTANCE_PU = 1.05, 3e-6
TIMING = Timing(polled=LeaseClass(lease_s=120, renewal_s=60, settle_s=40))


def build_street(home_count=1, source_pu=SOURCE_PU, polled_homes=(), **options):
    """Return homes that share the end of one resistive branch."""
    grid = build_single_cell([-1], [RESISTANCE_PU], [0] * home_count, **options)
    contracts = grid.get_contracts()
    contracts.lease_class[list(polled_homes)] = POLLED_CLASS
    return grid._replace(source_voltage_pu=np.float32([source_pu]), contracts=contracts)


def build_inductive_street(home_count=1):
    grid = build_street(home_count)
    return grid._replace(lv=grid.lv._replace(reactance_pu=grid.lv.resistance_pu))


def build_regulated_street(max_voltage_pu, min_tap=-16):
    """Return `build_street` below a regulator at tap 0, whose band ends at `max_voltage_pu`."""
    settings = dict.fromkeys(Regulators._fields, 0) | {
        "tap_step": 0.00625,
        "neutral_ratio": 1,
        "min_voltage_pu": max_voltage_pu - 0.02,
        "max_voltage_pu": max_voltage_pu,
        "min_tap": min_tap,
        "max_tap": 16,
        "delay_s": 1000,
    }
    regulators = Regulators(**{name: np.float32([value]) for name, value in settings.items()})
    return build_street()._replace(regulators=regulators)


def build_three_phase_cell(source_pu=1.0):
    """Return one home on each phase, at the end of one branch with a resistive neutral."""
    grid = build_single_cell([-1], [2e-6 * (np.eye(3) + 1)], [0, 0, 0], 1e9, [1, 2, 4])
    return grid._replace(source_voltage_pu=np.float32([source_pu]))


def compute_export_w(voltage_pu, source_pu=SOURCE_PU):
    """Return the net export that takes `build_street` to `voltage_pu`."""
    return round(voltage_pu * (voltage_pu - source_pu) / RESISTANCE_PU)


class NetworkHarness:
    """A test sets `load_w`, `device_w` and `source_pu`. Failures of both checkers accumulate."""

    def __init__(
        self,
        grid,
        records=None,
        noncompliant_homes=(),
        curve_var=None,
        has_curve=None,
        moves_taps=False,
        **planning,
    ):
        count = grid.home_count
        self._powers = HomePowers(np.zeros(count, np.int32), *np.zeros((5, 3, count), np.int32))
        self.state = ControllerState(np.ones(count, np.bool_), *np.zeros((5, 2, count), np.int32))
        self.load_w, self.device_w = self._powers.load_w, self._powers.actual_w[SOLAR]
        self.source_pu, self.time_s = float(grid.source_voltage_pu[0]), 0.0
        self.absorbed_var = np.zeros(count, np.float32)  # on command
        self.clear_sky_w = grid.homes.solar_w.copy()
        self.failures, self.records, self.status = [], [], LEASED
        world = TrueWorld(
            grid, bool(records), np.int64(noncompliant_homes), lambda: self.clear_sky_w, curve_var
        )
        planning = {"direct_change": ChangeBound(load_step_kw=12)} | planning
        world = world._replace(has_curve=None if has_curve is None else np.array(has_curve))
        limits = derive_network_limits(grid, Planning(power_factor=1, **planning))
        self.network = ShardNetwork(records or grid, world, limits, TIMING)
        recorder = Recorder(0, lambda: self.time_s, self.records.append)
        self.steps = StepChecker(self.network, self._powers, self.state, recorder)
        self.boxes = WorstCaseChecker(self.network, self._powers, self.state, self.failures.append)
        self._flow = PowerFlow(grid)
        self._taps = np.zeros((3, 1)) if grid.regulators.tap_step.size else None
        self._tap_changers = TapChangers(self._flow) if moves_taps else None

    def run_for(self, duration_s):
        """Run steps of 1 s, and return the details of their failures."""
        first, curve_var = len(self.failures), self.network.world.curve_var
        for _ in range(duration_s):
            active_w = np.float32(self.device_w - self.load_w)
            load_var = np.zeros_like(active_w)
            reactive_var = (load_var if curve_var is None else curve_var) - self.absorbed_var
            injections = Injections(
                active_w, reactive_var, np.float32([self.source_pu]), (0.0, 0.0), taps=self._taps
            )
            if self._tap_changers:
                injections = self._tap_changers.advance_to(self.time_s, injections)
            frame = SimpleNamespace(
                load_w=self.load_w, status=self.status, token=Token(0, self.time_s)
            )
            self.network.reported_loads.record_loads(frame, np.arange(len(self.load_w)))
            self.failures += self.steps.start_step(injections, load_var, self.time_s)
            solution = self._flow.try_solve_feeders(injections, range(1))
            self.failures += self.steps.check_feeders(solution, injections, range(1))
            self.time_s += 1
        return [failure.detail for failure in self.failures[first:]]

    def command_absorption(self, var_per_kw):
        """Set the leases' ratios. `absorbed_var` does not follow them."""
        ratios = np.full(len(self.load_w), var_per_kw, np.int32)
        self.network.world = self.network.world._replace(absorbed_var_per_kw=ratios)

    def issue_limits(self, export_w, import_w=0):
        """Run a round of leases, and return the details of its failures."""
        first = len(self.failures)
        self.state.held_w[0], self.state.held_w[1] = export_w, import_w
        self.boxes.observe_limits()
        list(self.boxes.end_round(self.time_s) or ())
        return [failure.detail for failure in self.failures[first:]]

    def list_excursions(self):
        self.failures += self.steps.flush_records()
        return [record.event for record in self.records]
