// The four answers at the top of the overview. Each is `[value, detail, severity]`.

import {
  formatCount,
  formatMs,
  formatMw,
  formatMwh,
  formatTime,
  formatVoltageRange,
} from "../format.js";

export const RELATIVE_TOLERANCE = 0.02;
const TOLERANCE_PER_HOME_MW = 2e-6;

export function describeTracking({ reports, capacity, serverTimeMs }) {
  const report = reports.at(-1);
  if (!report) return ["No target", "Homes follow their baseline."];
  const expiresAtMs = Date.parse(report.issued_at) + 1000 * report.valid_for_s;
  if (serverTimeMs > expiresAtMs) {
    return ["No target", `The last target expired at ${formatTime(expiresAtMs)}.`];
  }
  const toleranceMw = Math.max(
    RELATIVE_TOLERANCE * Math.abs(report.target_mw),
    TOLERANCE_PER_HOME_MW * capacity.home_count,
  );
  const [delivered, target] = [report.delivered_mw, report.target_mw].map(formatMw);
  const detail = `Delivered ${delivered} of ${target} in ${formatMs(report.latency_ms)}.`;
  const { shortfall_mw, overshoot_mw } = report;
  if (shortfall_mw > toleranceMw) return [`${formatMw(shortfall_mw)} short`, detail, "warning"];
  if (overshoot_mw > toleranceMw) return [`${formatMw(overshoot_mw)} over`, detail, "warning"];
  return ["On target", detail, "good"];
}

export function describeCapacity({ capacity }) {
  return [
    `↑\u00a0${formatMw(capacity.up_mw)} ↓\u00a0${formatMw(capacity.down_mw)}`,
    `From a baseline of ${formatMw(capacity.baseline_mw)}; ${formatMwh(capacity.stored_mwh)} stored.`,
  ];
}

export function describeGrid({ feeders, capacity }) {
  const selectFresh = (column) => column.filter((pu, id) => pu !== null && feeders.is_fresh[id]);
  const minimumPu = Math.min(...selectFresh(feeders.voltage_min_pu));
  const maximumPu = Math.max(...selectFresh(feeders.voltage_max_pu));
  if (minimumPu === Infinity) return ["No telemetry", "No feeder reports a voltage.", "warning"];
  const alarmCount = feeders.alarm_cell_count.reduce((sum, count) => sum + count, 0);
  const unavailableCount = capacity.unavailable_cell_count;
  const range = formatVoltageRange({ voltage_min_pu: minimumPu, voltage_max_pu: maximumPu });
  const leasedPercent = Math.floor((1000 * capacity.leased_home_count) / capacity.home_count) / 10;
  const detail = `${range}; ${formatCount(alarmCount, "alarm")}; ${leasedPercent}% hold a lease.`;
  const [lowerLimitPu, upperLimitPu] = feeders.voltage_limits_pu;
  if (minimumPu < lowerLimitPu || maximumPu > upperLimitPu)
    return ["Outside limits", detail, "bad"];
  if (unavailableCount) {
    return [`${formatCount(unavailableCount, "cell")} unavailable`, detail, "warning"];
  }
  return ["Within limits", detail, alarmCount ? "warning" : "good"];
}

export function describeCluster({ status: { nodes, groups } }) {
  const upCount = nodes.filter((node) => node.state === "up").length;
  const healthyCount = groups.filter((group) => group.state === "healthy").length;
  const detail = `${upCount} of ${nodes.length} nodes up; ${healthyCount} of ${groups.length} groups healthy.`;
  const headlessCount = groups.filter((group) => group.head === null).length;
  if (headlessCount)
    return [`${formatCount(headlessCount, "group")} without a head`, detail, "bad"];
  const isDegraded = healthyCount < groups.length || nodes.some((node) => node.state === "down");
  return isDegraded ? ["Degraded", detail, "warning"] : ["Healthy", detail, "good"];
}
