// What a report says about its target and about the meters.

import { formatMw, formatPercent } from "../format.js";
import { RESOURCE } from "./resource.js";

export const RELATIVE_TOLERANCE = 0.02;
export const MIN_METERED_FRACTION = 0.95; // of the homes, as for `metered_net_export_mw`
const TOLERANCE_PER_HOME_MW = 2e-6;
const BASELINE_ERROR_FRACTION = 0.01; // a metered change is a difference from the baseline

export const SCHEDULE_PATH = `/v1/resources/${encodeURIComponent(RESOURCE)}/schedule`;
export const TARGET_KINDS = { export_change_mw: "Export change", net_export_mw: "Net export" };

export const getClientName = (report) => report.client_id || "an unnamed client";
export const isAbsolute = (report) => report.target_net_export_mw !== null;
export const isBaseline = (report) => !report || (report.target_mw === 0 && !isAbsolute(report));

/** A report that no meter answered has a `metered_mw` of 0, which is no reading. */
export const getMeteredMw = (report) =>
  report.metered_home_fraction === 0 ? null : report.metered_mw;

/** Return whether enough meters answered for the reading to confirm or contradict the report. */
export const isFullyMetered = (report) =>
  (report.metered_home_fraction ?? 1) >= MIN_METERED_FRACTION &&
  (!isAbsolute(report) || report.metered_net_export_mw !== null);

export function computeToleranceMw(report, { home_count }) {
  return Math.max(
    RELATIVE_TOLERANCE * Math.abs(report.target_mw),
    TOLERANCE_PER_HOME_MW * home_count,
  );
}

/** Return the report's tolerance plus the baseline's error, which may at most double it. */
export function computeMeterToleranceMw(report, capacity) {
  const toleranceMw = computeToleranceMw(report, capacity);
  const baselineErrorMw = BASELINE_ERROR_FRACTION * Math.abs(report.baseline_mw);
  return toleranceMw + Math.min(baselineErrorMw, toleranceMw);
}

/**
 * Return the fallback of offline homes, which `metered_mw` omits although it includes the homes
 * that offset it. Lapsed homes that are online have their part of `fallback_mw` in the reading.
 * With too few meters for a net export, no estimate stands in for a reading.
 */
export function estimateUnmeteredMw(report, { home_count, lapsed_home_count }) {
  const unmeteredCount = (1 - (report.metered_home_fraction ?? 1)) * home_count;
  if (!unmeteredCount || report.metered_net_export_mw === null) return 0;
  return (report.fallback_mw * unmeteredCount) / (unmeteredCount + lapsed_home_count);
}

export const estimatePlantChangeMw = (report, capacity) =>
  report.metered_mw + estimateUnmeteredMw(report, capacity);

/** Return `metered_mw`, and the estimate for the other homes if it is material. */
export function formatMeteredChange(report, capacity) {
  const reading = formatMetered(report, report.metered_mw);
  const unmeteredMw = estimateUnmeteredMw(report, capacity);
  if (Math.abs(unmeteredMw) <= TOLERANCE_PER_HOME_MW * capacity.home_count) return reading;
  return `${reading} and an estimated ${formatMw(unmeteredMw)} at the others`;
}

/** Return `powerMw` with the part of the homes whose meters answered, unless all did. */
export function formatMetered({ metered_home_fraction: fraction }, powerMw) {
  if (fraction === 0) return "no meter answered";
  return formatMw(powerMw) + ((fraction ?? 1) < 1 ? ` at ${formatPercent(fraction)} of homes` : "");
}
