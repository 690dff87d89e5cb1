// The limits and the faults that concern one feeder, cell or home. Each is `[severity, ...content]`.

import { createElement, updateChildren } from "../elements.js";
import { formatCount, formatDeviceKind, formatDuration } from "../format.js";
import { Query } from "../query.js";
import { createMemberList, describeReading, describeState, describeTerms } from "./limit_status.js";
import { SHARD_READ_INTERVAL_MS, describeCoverage } from "./rankings.js";

export function createConditionList() {
  const element = createElement("div", {});
  const createCondition = ([severity, ...content]) =>
    createElement("p", { className: `condition ${severity}` }, ...content);
  const setConditions = (conditions) =>
    updateChildren(element, ...conditions.filter(Boolean).map(createCondition));
  return { element, setConditions };
}

export function createConditionQuery(subject, load, listConditions, intervalMs) {
  const list = createConditionList();
  const render = (result) => list.setConditions(listConditions(result));
  return new Query({ subject, load, render, intervalMs }, list.element);
}

export function createLimitQuery({ api, names }, filter, onLimits) {
  function describeLimit(limit) {
    const [severity, state] = describeState(limit);
    return [
      severity === "good" ? "" : severity,
      createElement("a", { href: "#/limits" }, `Operator limit "${limit.name}"`),
      " on ",
      createMemberList(limit, names),
      `: ${describeTerms(limit)}. State: ${state}, with ${describeReading(limit)}.`,
    ];
  }
  const load = () => api.get(`/v1/limits?${new URLSearchParams(filter)}`);
  return createConditionQuery("Operator limits", load, ({ limits }) => {
    onLimits(limits);
    return limits.map(describeLimit);
  });
}

/** Return why a list of anomalies is incomplete, or an empty string. */
export function describeAnomalyGaps({ unreported_shard_count, unassessed_shard_count }) {
  return [
    describeCoverage(0, 0, unreported_shard_count),
    unassessed_shard_count &&
      `Incomplete: the checks for anomalies have restarted in ` +
        `${formatCount(unassessed_shard_count, "shard")}, and take about 4 minutes.`,
  ]
    .filter(Boolean)
    .join(" ");
}

export function createAnomalyQuery({ api }, filter) {
  const describeAnomaly = (severity, title, { evidence, duration_s, age_s }) => [
    severity,
    `${title} for ${formatDuration(duration_s)}, last ${formatDuration(age_s)} ago: ${evidence}.`,
  ];
  const listConditions = ({ homes, cells, ...coverage }) => [
    describeAnomalyGaps(coverage) && ["", describeAnomalyGaps(coverage)],
    ...("home" in filter ? homes : []).map((home) =>
      describeAnomaly("bad", "Above its limit", home),
    ),
    ...cells
      .filter((cell) => "cell" in filter || cell.worst_home === filter.home)
      .map((cell) => describeAnomaly("warning", "Readings have contradicted the records", cell)),
  ];
  const load = () => api.get(`/v1/anomalies?${new URLSearchParams(filter)}`);
  return createConditionQuery("Anomalies", load, listConditions, SHARD_READ_INTERVAL_MS);
}

export function createUnresponsiveQuery({ api }, filter) {
  const describeDevice = ({ kind }) => [
    "bad",
    `${formatDeviceKind(kind)} is unresponsive: it acknowledges setpoints and does not follow them.`,
  ];
  const load = () => api.get(`/v1/unresponsive-devices?${new URLSearchParams(filter)}`);
  const listConditions = ({ devices }) => devices.map(describeDevice);
  return createConditionQuery("Unresponsive devices", load, listConditions, SHARD_READ_INTERVAL_MS);
}
