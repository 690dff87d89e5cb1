// What a report says about its target and about the meters.

import { formatMw, formatPercent } from "../format.js";

export const RELATIVE_TOLERANCE = 0.02;
const TOLERANCE_PER_HOME_MW = 2e-6;
const BASELINE_ERROR_FRACTION = 0.01; // a metered change is a difference from the baseline

export const getClientName = (report) => report.client_id || "an unnamed client";
export const isAbsolute = (report) => report.target_net_export_mw !== null;
export const isBaseline = (report) => !report || (report.target_mw === 0 && !isAbsolute(report));

/** A report that no meter answered has a `metered_mw` of 0, which is no reading. */
export const getMeteredMw = (report) =>
  report.metered_home_fraction === 0 ? null : report.metered_mw;

export function computeToleranceMw(report, { home_count }) {
  return Math.max(
    RELATIVE_TOLERANCE * Math.abs(report.target_mw),
    TOLERANCE_PER_HOME_MW * home_count,
  );
}

export function computeMeterToleranceMw(report, capacity) {
  return (
    computeToleranceMw(report, capacity) + BASELINE_ERROR_FRACTION * Math.abs(report.baseline_mw)
  );
}

/** Return `powerMw` with the part of the homes whose meters answered, unless all did. */
export function formatMetered({ metered_home_fraction: fraction }, powerMw) {
  if (fraction === 0) return "no meter answered";
  return formatMw(powerMw) + ((fraction ?? 1) < 1 ? ` at ${formatPercent(fraction)} of homes` : "");
}
