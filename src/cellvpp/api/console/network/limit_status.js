// Describes an operator limit. `is_met` covers only what homes may do, so the meters also count.

import { createLink, createLinkList } from "../elements.js";
import { formatCount, formatDateTime, formatInteger, formatMw } from "../format.js";

export const AXES = ["feeders", "cells", "homes"];
export const DIRECTIONS = ["export", "import"];
export const CHANGED_LIMITS_TEXT = "Not applied, because the limits have changed. ";
const NAMED_MEMBER_COUNT = 5;
const METER_TOLERANCE = 0.02;
const METER_TOLERANCE_W = 100;

export const exceedsLimit = (powerW, limitW) =>
  powerW > (1 + METER_TOLERANCE) * limitW + METER_TOLERANCE_W;

export function createMemberList(limit, names) {
  const members = AXES.flatMap((axis) => (limit[axis] ?? []).map((id) => [axis, id]));
  // The operator log ends a long list with the text "and N more".
  const countIds = ([, id]) => (Number.isInteger(id) ? 1 : Number(id.match(/\d+/)[0]));
  const totalCount = members.reduce((sum, member) => sum + countIds(member), 0);
  return createLinkList(members, (member) => names.createLink(...member), totalCount);
}

export function describeTerms(limit) {
  const terms = DIRECTIONS.map((direction) => [direction, limit[`${direction}_limit_mw`]])
    .filter(([, limitMw]) => limitMw != null)
    .map(([direction, limitMw]) => `total ${direction} at most ${formatMw(limitMw)}`);
  if (limit.stops_inverters) terms.unshift("all inverters stopped");
  if (limit.expires_at) terms.push(`until ${formatDateTime(limit.expires_at)}`);
  return terms.join(", ");
}

/** Describe the terms and the members of `limit` in plain text, for a confirmation. */
export function summarizeLimit(limit) {
  const members = AXES.filter((axis) => limit[axis].length).map((axis) =>
    describeMembers(
      axis,
      limit[axis].map((id) => `id:${id}`),
    ),
  );
  return `"${limit.name}" on ${members.join(" and ")}: ${describeTerms(limit)}`;
}

export function describeMembers(collection, names) {
  const listed = names.slice(0, NAMED_MEMBER_COUNT).join(", ");
  const count = formatCount(names.length, collection.slice(0, -1));
  return `${count} (${listed}${names.length > NAMED_MEMBER_COUNT ? ", …" : ""})`;
}

export function describeReading({
  metered_net_export_mw: powerMw,
  metered_home_count,
  home_count,
}) {
  if (powerMw === null) return "no reading";
  const reading = `${formatMw(Math.abs(powerMw))} ${powerMw < 0 ? "import" : "export"}`;
  if (metered_home_count === home_count) return reading;
  return `${reading} at ${formatInteger(metered_home_count)} of ${formatCount(home_count, "home")}`;
}

/** Return `[severity, text]`. */
export function describeState(limit) {
  const { metered_net_export_mw: powerMw, metered_home_count, home_count } = limit;
  const isExceeded = (sign, limitMw) =>
    limitMw !== null && exceedsLimit(1e6 * sign * powerMw, 1e6 * limitMw);
  if (!home_count) return ["warning", "covers no home"];
  if (isExceeded(1, limit.export_limit_mw) || isExceeded(-1, limit.import_limit_mw)) {
    return ["bad", "exceeded"];
  }
  if (!limit.is_met) return ["bad", "not met"];
  if (powerMw === null) return ["warning", "not metered"];
  return metered_home_count < home_count ? ["warning", "met where metered"] : ["good", "met"];
}

export function createUnacknowledgedList({ unacknowledged_homes, unacknowledged_home_count }) {
  if (!unacknowledged_home_count) return "none";
  const createHomeLink = ({ id, name }) => createLink("Home", id, name);
  return createLinkList(unacknowledged_homes, createHomeLink, unacknowledged_home_count);
}
