// The network's headline figures. Each is `[value, detail, severity]`.

import { formatCount, formatInteger, formatPercent, formatVoltageRange } from "../format.js";

export function describeGrid({ feeders, plantCapacity: capacity }) {
  const selectFresh = (column) => column.filter((pu, id) => pu !== null && feeders.is_fresh[id]);
  const minimumPu = Math.min(...selectFresh(feeders.voltage_min_pu));
  const maximumPu = Math.max(...selectFresh(feeders.voltage_max_pu));
  if (minimumPu === Infinity) return ["No telemetry", "No feeder reports a voltage.", "warning"];
  const alarmCount = feeders.alarm_cell_count.reduce((sum, count) => sum + count, 0);
  const unavailableCount = capacity.unavailable_cell_count;
  const range = formatVoltageRange({ voltage_min_pu: minimumPu, voltage_max_pu: maximumPu });
  const leased = formatPercent(capacity.leased_home_count / capacity.home_count);
  const detail = `${range}; ${formatCount(alarmCount, "alarm")}; ${leased} hold a lease.`;
  const [lowerLimitPu, upperLimitPu] = feeders.voltage_limits_pu;
  if (minimumPu < lowerLimitPu || maximumPu > upperLimitPu)
    return ["Outside limits", detail, "bad"];
  if (unavailableCount) {
    return [`${formatCount(unavailableCount, "cell")} unavailable`, detail, "warning"];
  }
  return ["Within limits", detail, alarmCount ? "warning" : "good"];
}

function describeProblemCount(count, noun, detail) {
  return count ? [formatCount(count, noun), detail, "warning"] : ["None", detail, "good"];
}

export const describeAlarms = ({ plantCapacity: capacity }) =>
  describeProblemCount(capacity.alarm_cell_count, "cell", "Voltage, load or invalid telemetry.");

export const describeUnavailableCells = ({ plantCapacity: capacity }) =>
  describeProblemCount(capacity.unavailable_cell_count, "cell", "Such cells take no dispatch.");

export function describeLapses({ plantCapacity: capacity }) {
  const [leased, total] = [capacity.leased_home_count, capacity.home_count].map(formatInteger);
  const detail = `${leased} of ${total} homes report a lease.`;
  return describeProblemCount(capacity.lapsed_home_count, "home", detail);
}
