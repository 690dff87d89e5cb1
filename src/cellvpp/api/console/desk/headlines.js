// The desk's headline figures. Each is `[value, detail, severity]`.

import { formatDuration, formatIdentifier, formatMw, formatMwh, formatTime } from "../format.js";
import { getExpiryMs } from "../store.js";
import {
  computeMeterToleranceMw,
  computeToleranceMw,
  estimatePlantChangeMw,
  formatMetered,
  formatMeteredChange,
  getClientName,
  getMeteredMw,
  isAbsolute,
  isBaseline,
  isFullyMetered,
} from "./reports.js";
import { SHORTFALL_CAUSES, listCauses } from "./shortfall.js";

const SHORT_ENDURANCE_S = 900;

export function describeControl(store, controller) {
  const report = store.getActiveReport();
  if (!report) {
    const last = store.reports.at(-1);
    return ["Nobody", last ? `The last target expired at ${formatTime(getExpiryMs(last))}.` : ""];
  }
  if (report.is_scheduled) {
    const detail = report.block_starts_at
      ? `The block from ${formatTime(report.block_starts_at)} is running.`
      : "No block is running.";
    return ["The schedule", detail];
  }
  const isOwn = (recent) => controller.isOwnReport(recent);
  const names = store.reports
    .filter((recent) => !recent.is_scheduled && getExpiryMs(recent) >= store.serverTimeMs)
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
  if (isBaseline(report)) return ["None", "No change from the baseline is requested."];
  const [change, baseline] = [report.target_mw, report.baseline_mw].map(formatMw);
  if (!isAbsolute(report)) return [change, `Change from a baseline of ${baseline}.`];
  const detail = `Net export: ${change} from a baseline of ${baseline}.`;
  return [formatMw(report.target_net_export_mw), detail];
}

/** Return the newest report whose meters are due, unless it has expired. */
function findMeteredReport({ reports, serverTimeMs }) {
  const report = reports.findLast((recent) => recent.metered_mw !== null);
  return report && getExpiryMs(report) >= serverTimeMs ? report : null;
}

/** Return whether every report from `metered` on expects the same power as the newest, `report`. */
function isReadingCurrent({ reports, capacity }, metered, report) {
  const getPowerMw = (each) => each.expected_mw + (isAbsolute(report) ? each.baseline_mw : 0);
  const toleranceMw = computeMeterToleranceMw(report, capacity);
  return reports
    .filter(({ sequence }) => sequence >= metered.sequence)
    .every((each) => Math.abs(getPowerMw(each) - getPowerMw(report)) <= toleranceMw);
}

/** Describe the expected power and the newest metered power, in the terms of the target. */
function describePowers(report, metered, capacity) {
  const [field, offsetMw] = isAbsolute(report)
    ? ["metered_net_export_mw", report.baseline_mw]
    : ["metered_mw", 0];
  const expected = `Expected ${formatMw(report.expected_mw + offsetMw)}`;
  if (!metered) return `${expected}; not yet metered.`;
  if (getMeteredMw(metered) === null) return `${expected}; no meter answered.`;
  if (metered[field] === null) return `${expected}; too few meters answered.`;
  const reading = isAbsolute(report)
    ? formatMetered(metered, metered[field])
    : formatMeteredChange(metered, capacity);
  return `${expected}; last metered ${reading}.`;
}

/** Compare in the target's own terms, because the baseline of a net export can move at any time. */
function computeMeterErrorMw(report, capacity) {
  const { expected_mw, baseline_mw, metered_net_export_mw, metered_home_fraction } = report;
  if (isAbsolute(report)) return Math.abs(metered_net_export_mw - baseline_mw - expected_mw);
  const unmeteredMw = (1 - metered_home_fraction) * Math.abs(expected_mw);
  return Math.abs(estimatePlantChangeMw(report, capacity) - expected_mw) - unmeteredMw;
}

export function describeTracking(store) {
  const report = store.getActiveReport();
  if (!report) return ["No target", `The baseline is ${formatMw(store.capacity.baseline_mw)}.`];
  const toleranceMw = computeToleranceMw(report, store.capacity);
  const metered = findMeteredReport(store);
  const detail = describePowers(report, metered, store.capacity);
  const { shortfall_mw, overshoot_mw } = report;
  if (shortfall_mw > toleranceMw) {
    const [cause] = listCauses(report);
    const explanation = `Cause: ${formatIdentifier(cause)} (${SHORTFALL_CAUSES[cause].meaning}).`;
    return [`${formatMw(shortfall_mw)} short`, `${detail} ${explanation}`, "warning"];
  }
  if (overshoot_mw > toleranceMw) return [`${formatMw(overshoot_mw)} over`, detail, "warning"];
  const doubtMw = Math.abs(report.expected_mw - report.target_mw); // from unreachable homes
  if (doubtMw > toleranceMw) return [`${formatMw(doubtMw)} in doubt`, detail, "warning"];
  if (!metered) return ["Not metered", detail, ""];
  if (getMeteredMw(metered) === null) return ["Not metered", detail, "warning"];
  const isCurrent = isReadingCurrent(store, metered, report);
  if (isBaseline(report)) {
    const isZero = Math.abs(estimatePlantChangeMw(metered, store.capacity)) <= toleranceMw;
    const isSettled = isCurrent && isZero && isFullyMetered(metered);
    return [isSettled ? "At baseline" : "Not yet at baseline", detail];
  }
  if (!isFullyMetered(metered)) return ["Not metered", detail, "warning"];
  const meterToleranceMw = computeMeterToleranceMw(isCurrent ? report : metered, store.capacity);
  if (computeMeterErrorMw(metered, store.capacity) > meterToleranceMw) {
    return ["Meters disagree", detail, "warning"];
  }
  return isCurrent ? ["On target", detail, "good"] : ["Not yet metered", detail];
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
