// The desk's headline figures. Each is `[value, detail, severity]`.

import { formatDuration, formatIdentifier, formatMw, formatMwh, formatTime } from "../format.js";
import { getExpiryMs } from "../store.js";
import { SHORTFALL_CAUSES, listCauses } from "./shortfall.js";
import { getClientName } from "./target_controller.js";

export const RELATIVE_TOLERANCE = 0.02;
const TOLERANCE_PER_HOME_MW = 2e-6;
const SHORT_ENDURANCE_S = 900;

const isAbsolute = (report) => report.target_net_export_mw !== null;
const isBaseline = (report) => !report || (report.target_mw === 0 && !isAbsolute(report));

export function describeControl(store, controller) {
  const report = store.getActiveReport();
  if (!report) {
    const last = store.reports.at(-1);
    return ["Nobody", last ? `The last target expired at ${formatTime(getExpiryMs(last))}.` : ""];
  }
  const isOwn = ({ client_id }) => client_id === controller.clientId;
  const names = store.reports
    .filter((recent) => getExpiryMs(recent) >= store.serverTimeMs)
    .map((recent) => (isOwn(recent) ? "This console" : getClientName(recent)))
    .filter((name, index, all) => name !== all[index - 1]);
  const distinctNames = [...new Set(names)];
  if (distinctNames.length < names.length) {
    return ["Contested", `${distinctNames.join(" and ")} replace each other's targets.`, "bad"];
  }
  const expiry = `Expires at ${formatTime(getExpiryMs(report))} unless it is renewed.`;
  if (!isOwn(report)) return ["Another client", `${names.at(-1)}. ${expiry}`];
  if (controller.renewedTarget) return ["This console", "Renewing every 4 s.", "good"];
  return ["This console", expiry, isBaseline(report) ? "" : "warning"];
}

export function describeTarget(store) {
  const report = store.getActiveReport();
  if (isBaseline(report)) return ["None", "Homes follow their baseline."];
  const [change, baseline] = [report.target_mw, report.baseline_mw].map(formatMw);
  if (!isAbsolute(report)) return [change, `Change from a baseline of ${baseline}.`];
  const detail = `Net export: ${change} from a baseline of ${baseline}.`;
  return [formatMw(report.target_net_export_mw), detail];
}

/** Describe the expected power and the newest metered power, in the terms of the target. */
function describePowers({ reports, serverTimeMs }, report) {
  const [field, offsetMw] = isAbsolute(report)
    ? ["metered_net_export_mw", report.baseline_mw]
    : ["metered_mw", 0];
  const expected = `Expected ${formatMw(report.expected_mw + offsetMw)}`;
  const metered = reports.findLast((recent) => recent[field] !== null);
  if (!metered || getExpiryMs(metered) < serverTimeMs) return `${expected}; not yet metered.`;
  const percent = Math.floor(100 * metered.metered_home_fraction);
  const coverage = percent < 100 ? ` at ${percent}% of homes` : "";
  return `${expected}; last metered ${formatMw(metered[field])}${coverage}.`;
}

export function describeTracking(store) {
  const report = store.getActiveReport();
  if (!report) return ["At baseline", `Net export is ${formatMw(store.capacity.baseline_mw)}.`];
  const toleranceMw = Math.max(
    RELATIVE_TOLERANCE * Math.abs(report.target_mw),
    TOLERANCE_PER_HOME_MW * store.capacity.home_count,
  );
  const detail = describePowers(store, report);
  const { shortfall_mw, overshoot_mw } = report;
  if (shortfall_mw > toleranceMw) {
    const [cause] = listCauses(report);
    const explanation = `Cause: ${formatIdentifier(cause)} (${SHORTFALL_CAUSES[cause].meaning}).`;
    return [`${formatMw(shortfall_mw)} short`, `${detail} ${explanation}`, "warning"];
  }
  if (overshoot_mw > toleranceMw) return [`${formatMw(overshoot_mw)} over`, detail, "warning"];
  const doubtMw = Math.abs(report.expected_mw - report.target_mw); // from unreachable homes
  if (doubtMw > toleranceMw) return [`${formatMw(doubtMw)} in doubt`, detail, "warning"];
  return isBaseline(report) ? ["At baseline", detail] : ["On target", detail, "good"];
}

export function describeEndurance(store) {
  const report = store.getActiveReport();
  const { stored_mwh, storable_mwh } = store.capacity;
  const detail = `${formatMwh(stored_mwh)} stored; room for ${formatMwh(storable_mwh)}.`;
  const durationS = report?.exhaustion_s;
  if (isBaseline(report) || durationS === undefined) return ["–", detail];
  if (durationS === null) return ["Over 2 h", detail];
  return [formatDuration(durationS), detail, durationS < SHORT_ENDURANCE_S ? "warning" : ""];
}

export function describeCapacity({ capacity }) {
  return [
    `↑\u00a0${formatMw(capacity.up_mw)} ↓\u00a0${formatMw(capacity.down_mw)}`,
    `From a baseline of ${formatMw(capacity.baseline_mw)}.`,
  ];
}
