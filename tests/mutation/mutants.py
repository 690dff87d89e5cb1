"""Edits of the production source that each remove one safety rule, and the test that must fail."""

from typing import NamedTuple


class Mutant(NamedTuple):
    module: str  # below `cellvpp`
    original: str
    replacement: str
    test: str  # below `tests/`
    is_in_kernel: bool = False


HOLDER_TESTS = "leases/test_holder.py::"
LEDGER_TESTS = "leases/test_ledger.py::"
HORIZON_TESTS = "leases/test_horizons.py::"
DEFAULT_TESTS = "control/cell/leasing/test_defaults.py::"
CLASS_TESTS = "control/cell/leasing/test_lease_classes.py::"
ISSUER_TESTS = "control/cell/leasing/test_issuer.py::"
EXTENSION_TESTS = "control/cell/leasing/test_extensions.py::"
CHANGE_TESTS = "control/model_change/test_changes.py::"
READINESS_TESTS = "control/model_change/test_readiness.py::"
HOME_TESTS = "simulator/fleet/test_home_leases.py::"
CLUSTER_TESTS = "simulator/virtual/test_rules.py::"
BEHAVIOUR_TESTS = "control/test_behaviour.py::"

MUTANTS = {
    "no-voltage-check": Mutant(
        "envelopes.safety.box",
        "np.array([2e-6, 1.0]",
        "np.array([1.0, 1.0]",
        ISSUER_TESTS + "test_rounds_are_safe_whatever_the_planners_ask_for",
    ),
    "no-voltage-feedback": Mutant(
        "envelopes.safety.estimation",
        "= gather_cases(",
        "= np.float32(np.nan) * gather_cases(",
        BEHAVIOUR_TESTS + "test_voltage_returns_within_30_s_of_a_source_step_beyond_the_reserve",
    ),
    "rule-1-expiry-ignores-the-token": Mutant(
        "leases.holder",
        "= token_time_s + duration_s if",
        "= max(holders.expiry_s[index], 0.0) + duration_s if",
        HOLDER_TESTS + "test_rule_1_lease_expires_from_the_token_time",
        is_in_kernel=True,
    ),
    "rule-1-home-times-from-arrival": Mutant(
        "simulator.fleet.home_leases",
        "token_s = min(clocks.token_s[home], gateway_token_s)",
        "token_s = now_s",
        HOME_TESTS + "test_lease_is_timed_from_the_token_on_each_homes_own_clock",
        is_in_kernel=True,
    ),
    "rule-2-cell-sends-before-commit": Mutant(
        "control.cell.leasing.issuer",
        ", send_round)",
        ", lambda: None); send_round()",
        CLUSTER_TESTS + "test_rule_2_round_is_sent_only_after_its_commit[cell]",
    ),
    "rule-2-feeder-sends-before-commit": Mutant(
        "control.feeder.grant_loop",
        ", send_round)",
        ", lambda: None); send_round()",
        CLUSTER_TESTS + "test_rule_2_round_is_sent_only_after_its_commit[feeder]",
    ),
    "rule-3-cell-chooses-token-after-commit": Mutant(
        "control.cell.leasing.issuer",
        "context.send_to_gateway(gateway.id, completed)",
        "from msgspec.structs import replace; "
        "context.send_to_gateway(gateway.id, replace(completed, token=gateway.request.token))",
        CLUSTER_TESTS + "test_rule_3_slow_round_echoes_the_token_from_before_its_commit[cell]",
    ),
    "rule-3-cell-chooses-token-after-planning": Mutant(
        "control.cell.leasing.issuer",
        "for gateway, request in requests",
        "for gateway, request in telemetry.list_requests()",
        ISSUER_TESTS + "test_round_ignores_a_token_and_a_grant_that_arrive_between_its_steps",
    ),
    "rule-3-feeder-chooses-token-after-commit": Mutant(
        "control.feeder.grant_loop",
        "context.send_to_head(message)",
        "from msgspec.structs import replace; "
        "context.send_to_head(replace(message, token=self._newest[0].token))",
        CLUSTER_TESTS + "test_rule_3_slow_round_echoes_the_token_from_before_its_commit[feeder]",
    ),
    "rule-4-accepts-any-lease-id": Mutant(
        "leases.holder",
        "has_own_token & (lease_id > holders.lease_id[index])",
        "has_own_token",
        HOLDER_TESTS + "test_rule_4_only_a_higher_epoch_or_sequence_is_accepted",
        is_in_kernel=True,
    ),
    "rule-4-accepts-any-token": Mutant(
        "leases.holder",
        "has_own_token & (",
        "(",
        HOLDER_TESTS + "test_rule_4_token_of_another_boot_is_refused",
        is_in_kernel=True,
    ),
    "rule-5-charges-only-the-newest-round": Mutant(
        "leases.ledger",
        "live.raise_charges(charges, int(holders.start or 0))",
        "np.maximum(charges, self.limits[:, holders], out=charges)",
        LEDGER_TESTS + "test_rule_5_charge_is_the_maximum_of_default_and_live_leases",
    ),
    "rule-6-grows-before-shrinking": Mutant(
        "envelopes.safety.box",
        "charges_w, previous_w = held_w",
        "charges_w, previous_w = limits_w, held_w[1]",
        LEDGER_TESTS + "test_rule_6_growth_waits_for_the_release",
    ),
    "rule-6-round-exceeds-a-reduced-grant": Mutant(
        "envelopes.safety.box",
        "for floor_w in floors_w:",
        "for floor_w in ():",
        LEDGER_TESTS + "test_rule_6_round_fits_a_reduced_grant",
    ),
    "rule-6-round-exceeds-the-round-before": Mutant(
        "envelopes.safety.box",
        "np.minimum(previous_w, limits_w)",
        "limits_w",
        LEDGER_TESTS + "test_rule_6_no_holder_grows_while_charges_exceed_the_grant",
    ),
    "rule-7-home-releases-before-settling": Mutant(
        "simulator.fleet.settling",
        " & (settled_at_s[home] == np.inf)",
        "",
        HOME_TESTS + "test_home_releases_a_larger_lease_only_after_it_has_settled",
        is_in_kernel=True,
    ),
    "rule-7-feeder-ignores-the-residual": Mutant(
        "control.feeder.grant_loop",
        "self._context.now_s, request.residuals",
        "self._context.now_s, self.ledger.defaults",
        CLUSTER_TESTS + "test_rule_7_cell_keeps_its_grant_while_its_homes_hold_old_envelopes",
    ),
    "rule-7-cell-releases-before-commit": Mutant(
        "control.cell.leasing.issuer",
        "context.commit(",
        "self._held_ids = held_ids; context.commit(",
        CLUSTER_TESTS + "test_rule_7_cell_releases_a_grant_only_after_the_commit",
    ),
    "rule-7-cell-releases-for-a-grant-that-arrived-in-mid-round": Mutant(
        "control.cell.leasing.issuer",
        "            self._held_ids,\n",
        "            self.grants.holders.lease_id.copy(),\n",
        ISSUER_TESTS + "test_round_ignores_a_token_and_a_grant_that_arrive_between_its_steps",
    ),
    "rule-8-envelope-takes-the-expiry-of-a-later-grant": Mutant(
        "control.cell.leasing.issuer",
        "grants.expiry_s.copy()",
        "grants.expiry_s",
        ISSUER_TESTS + "test_round_ignores_a_token_and_a_grant_that_arrive_between_its_steps",
    ),
    "rule-8-envelope-outlives-its-grant": Mutant(
        "control.cell.leasing.issuer",
        "longest_s.clip(0, ",
        "longest_s.clip(lease_s[gateway.cells], ",
        CLUSTER_TESTS + "test_rule_8_envelopes_end_with_the_last_grant_of_a_cut_cell",
    ),
    "rule-8-no-drift-margin": Mutant(
        "leases.terms",
        "duration_s * self.rate_ratio",
        "duration_s",
        "leases/test_terms.py::test_rule_8_fast_grantor_waits_for_slow_holder_to_settle",
    ),
    "rule-8-no-settle-margin": Mutant(
        "leases.terms",
        " + self._padded_settle_s",
        "",
        "leases/test_terms.py::test_rule_8_fast_grantor_waits_for_slow_holder_to_settle",
    ),
    "rule-9-cell-inherits-nothing": Mutant(
        "control.cell.leasing.issuer",
        "self.ledger.inherit(state.ledger, context.now_s + state.model.old_lease_s)",
        "pass",
        CLUSTER_TESTS + "test_rule_9_new_head_keeps_charging_for_unreachable_homes[cell]",
    ),
    "rule-9-feeder-inherits-nothing": Mutant(
        "control.feeder.grant_loop",
        "self.ledger.inherit(widen_image(state.ledger), context.now_s + state.model.old_lease_s)",
        "pass",
        CLUSTER_TESTS + "test_rule_9_new_head_keeps_charging_for_unreachable_homes[feeder]",
    ),
    "rule-9-cell-uses-the-previous-heads-grant": Mutant(
        "control.cell.leasing.grants",
        " & (message.token.boot_id == self._boot_id)",
        "",
        CLUSTER_TESTS + "test_rule_9_grant_of_the_previous_head_authorises_nothing",
    ),
    "lapse-raises-a-lowered-limit": Mutant(
        "leases.ledger",
        "np.minimum(proposal.defaults, self.limits)",
        "proposal.defaults",
        LEDGER_TESTS
        + "test_limit_below_the_default_lowers_it_but_is_charged_the_old_one_until_released",
    ),
    "default-falls-without-acknowledgement": Mutant(
        "leases.ledger",
        "self._charge_defaults(previous_defaults, self.lease_id.sequence)",
        "self.default_charges = defaults",
        HORIZON_TESTS + "test_default_rises_only_after_its_neighbour_has_acknowledged_a_lower_one",
    ),
    "default-is-acknowledged-by-an-earlier-lease": Mutant(
        "leases.ledger",
        "(previous_defaults, self.lease_id.sequence)",
        "(previous_defaults, self.lease_id.sequence - 1)",
        HORIZON_TESTS + "test_lease_from_before_a_lower_default_does_not_acknowledge_it",
    ),
    "release-names-an-unissued-lease": Mutant(
        "leases.ledger",
        " & (sequences <= self.lease_id.sequence)",
        "",
        HORIZON_TESTS + "test_lease_id_that_this_head_has_not_issued_releases_nothing",
    ),
    "default-charge-is-lost-in-a-failover": Mutant(
        "leases.ledger",
        "_charge_defaults(image.default_charges,",
        "_charge_defaults(image.defaults,",
        HORIZON_TESTS + "test_new_head_charges_an_unacknowledged_default_without_expiry",
    ),
    "reported-default-is-released-by-a-running-round": Mutant(
        "leases.ledger",
        "(defaults, self.lease_id.sequence + 1)",
        "(defaults, self.lease_id.sequence)",
        HORIZON_TESTS
        + "test_reported_default_is_charged_until_a_round_that_starts_later_is_acknowledged",
    ),
    "default-rises-without-a-lease": Mutant(
        "leases.ledger",
        "np.minimum(defaults, self.defaults))",
        "defaults)",
        HORIZON_TESTS + "test_default_does_not_rise_without_a_lease",
    ),
    "slow-lease-is-charged-as-fast": Mutant(
        "leases.ledger",
        "self.lifetimes.slow_s if",
        "self.lifetimes.fast_s if",
        HORIZON_TESTS + "test_slow_lease_is_charged_for_its_own_lifetime",
    ),
    "fast-round-ignores-slow-charges": Mutant(
        "control.cell.leasing.issuer",
        "masks.append(is_leased & ~self._is_polled)",
        "pass",
        CLASS_TESTS + "test_direct_homes_fit_a_reduced_grant_beside_the_charges_of_polled_homes",
    ),
    "slow-charge-is-lost-in-a-failover": Mutant(
        "leases.ledger",
        "(Horizon.SLOW, image.slow_charges)",
        "(Horizon.SLOW, None)",
        HORIZON_TESTS + "test_new_head_charges_slow_leases_for_a_full_slow_lifetime",
    ),
    "merged-slot-keeps-the-earlier-sequence": Mutant(
        "leases.live_leases",
        "sequences[1, row, holder] = sequences[0, row, holder]",
        "pass",
        "leases/test_live_leases.py",
        is_in_kernel=True,
    ),
    "cell-trusts-the-models-default": Mutant(
        "control.cell.leasing.issuer",
        "self.ledger.charge_reported_defaults(reported_w, span.start)",
        "pass",
        DEFAULT_TESTS
        + "test_larger_defaults_of_an_old_configuration_are_charged_and_then_replaced",
    ),
    "feeder-trusts-the-models-default": Mutant(
        "control.feeder.grant_loop",
        "ledger.charge_reported_defaults(add_leased_rows(request.default_grants))",
        "pass",
        DEFAULT_TESTS
        + "test_larger_defaults_of_an_old_configuration_are_charged_and_then_replaced",
    ),
    "default-grant-fits-the-present-rating": Mutant(
        "control.feeder.grant_loop",
        "return fits & model.feeders",
        "return model.feeders",
        DEFAULT_TESTS + "test_default_moves_to_another_cell_only_after_a_confirmed_disconnection",
    ),
    "unacknowledged-default-is-not-sent": Mutant(
        "control.cell.leasing.issuer",
        "if ledger.default_charges is not ledger.defaults:",
        "if False:",
        DEFAULT_TESTS + "test_lowered_default_is_sent_while_a_larger_one_may_still_arrive",
    ),
    "slow-grant-is-charged-as-fast": Mutant(
        "control.feeder.grant_loop",
        "(0.0, timing.slow_grant_lease_s)",
        "(0.0, timing.longest_grant_lease_s)",
        CLASS_TESTS + "test_feeder_keeps_the_grants_of_cut_cells_until_their_polled_leases_expire",
    ),
    "no-clock-allowance": Mutant(
        "protocol.timing",
        " + lease_class.clock_allowance_s",
        "",
        CLASS_TESTS
        + "test_new_cell_head_charges_polled_leases_with_their_settle_time_and_clock_allowance",
    ),
    "recovery-ignores-polled-leases": Mutant(
        "protocol.timing",
        "self.slow_grant_lease_s if self.polled else ",
        "",
        CLASS_TESTS + "test_recovery_waits_for_the_longest_lease_of_any_class",
    ),
    "envelope-extension-is-not-charged": Mutant(
        "protocol.timing",
        "LeaseClass(self.longest_envelope_lease_s",
        "LeaseClass(self.envelope_lease_s",
        EXTENSION_TESTS + "test_charges_outlast_the_longest_lease_of_cut_cells[devices-True]",
    ),
    "grant-extension-is-not-charged": Mutant(
        "control.feeder.grant_loop",
        "(0.0, timing.longest_grant_lease_s)",
        "(0.0, timing.grant_lease_s)",
        EXTENSION_TESTS + "test_charges_outlast_the_longest_lease_of_cut_cells[feeder-False]",
    ),
    "recovery-ignores-extensions": Mutant(
        "protocol.timing",
        "else self.longest_grant_lease_s",
        "else self.grant_lease_s",
        EXTENSION_TESTS + "test_recovery_waits_for_the_longest_lease_that_a_last_grant_allows",
    ),
    "late-share-is-actuated": Mutant(
        "control.share_link",
        "token_s + message.start_within_s",
        "context.now_s + message.start_within_s",
        "control/test_dispatch.py::test_share_that_arrives_after_its_interval_is_not_actuated",
    ),
    "range-has-no-independent-spans": Mutant(
        "market.shortfall",
        "_SPAN_FACTOR: Final = 1.95",
        "_SPAN_FACTOR: Final = 0.0",
        "control/estimation/test_spans.py::test_range_of_one_home_is_its_span",
    ),
    "range-omits-reboots": Mutant(
        "control.cell.evidence.estimator",
        "return holders, default_w",
        "return holders._replace(may_have_rebooted=homes != homes), default_w",
        "acceptance/test_cases.py::test_case_gives_its_expected_values[mass-reboot:bounds]",
    ),
    "shortfall-credits-unobserved-lapses": Mutant(
        "market.shortfall",
        "round(near_w) - excess_w",
        "-excess_w",
        "control/dispatcher/test_reporting.py::test_shortfall_covers_a_cloud_over_lapsed_cells",
    ),
    "no-residual": Mutant(
        "control.cell.tracking.observer",
        "float(weights @ self._compute_residuals_w() / (weights.sum() + 1))",
        "0.0",
        BEHAVIOUR_TESTS + "test_meters_correct_power_that_homes_acknowledge_and_do_not_deliver",
    ),
    "range-has-no-common-doubt": Mutant(
        "control.dispatcher.ranges",
        "np.maximum(estimate.common_w, np.hypot(",
        "np.maximum(0 * estimate.common_w, np.hypot(",
        BEHAVIOUR_TESTS
        + "test_range_holds_the_true_power_of_cut_cells_and_is_narrow_before_the_cut",
    ),
    "no-fsync": Mutant(
        "runtime.wal.store",
        "self._file_system.sync_file(self._path)",
        "pass",
        CLUSTER_TESTS + "test_report_survives_a_power_loss_of_every_node",
    ),
    "restarted-replica-keeps-its-identity": Mutant(
        "consensus.host",
        "Member(node_id, incarnation)",
        "Member(node_id, 1)",
        CLUSTER_TESTS + "test_replica_with_an_empty_disk_forms_no_majority_with_one_that_lags",
    ),
    "model-activates-before-charges-fit": Mutant(
        "control.model_change.next_model",
        "bool(self._has_fitted.all()) and ",
        "",
        CHANGE_TESTS + "test_change_that_offline_homes_do_not_fit_names_them_and_changes_nothing",
    ),
    "model-forgets-a-removed-home": Mutant(
        "control.model_change.next_model",
        " and not len(removed)",
        "",
        READINESS_TESTS + "test_offline_removed_home_blocks_after_its_lease_has_expired",
    ),
}
