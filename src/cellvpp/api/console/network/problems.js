// What needs an engineer's attention: alarms, unreachable cells, and devices or records at fault.

import { createCard, createElement, createHeading, createLink, createNote } from "../elements.js";
import { formatDeviceKind, formatDuration, formatInteger } from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { SHARD_READ_INTERVAL_MS, createRankingQuery, describeCoverage } from "./rankings.js";

const createProblemCard = (title, subtitle, content) =>
  createCard("span-6 compact", createHeading(title, subtitle), content);

function createAlarmText(alarm) {
  const [, cellId, text] = alarm.match(/^cell (\d+)(: .*)$/s) ?? [];
  return cellId ? createElement("span", {}, createLink("Cell", cellId), text) : alarm;
}

export function createAlarmCard() {
  const table = createTable({ Alarm: createAlarmText }, "None.");
  const element = createProblemCard(
    "Alarms",
    "the first 20; a cell lists all its own",
    table.element,
  );
  return { element, setAlarms: table.setItems };
}

export function createUnreachableCard(api) {
  const columns = {
    "Unreachable homes": ({ home_count, unreachable_fraction }) =>
      `${formatInteger(unreachable_fraction * home_count)} of ${formatInteger(home_count)}`,
  };
  const query = createRankingQuery(api, () => ["cells", "unreachable"], columns, "None.");
  return {
    element: createProblemCard("Unreachable cells", "wholly or in part", query.element),
    query,
  };
}

export function createAnomalyCard(api) {
  const columns = {
    Name: ({ kind, id, name }) => createLink(kind, id, name),
    Evidence: (anomaly) => anomaly.evidence,
    Duration: (anomaly) => formatDuration(anomaly.duration_s),
    "Last seen": (anomaly) => `${formatDuration(anomaly.age_s)} ago`,
  };
  const table = createTable(columns, "None.");
  const note = createNote();
  function render({ homes, cells, home_count, cell_count, unreported_shard_count }) {
    const anomalies = [
      ...homes.map((anomaly) => ({ ...anomaly, kind: "Home" })),
      ...cells.map((anomaly) => ({ ...anomaly, kind: "Cell" })),
    ];
    table.setItems(anomalies);
    const totalCount = home_count + cell_count;
    note.textContent = describeCoverage(anomalies.length, totalCount, unreported_shard_count);
  }
  const load = () => api.getFromShards("/v1/anomalies");
  const query = new Query(
    { load, render, intervalMs: SHARD_READ_INTERVAL_MS },
    table.element,
    note,
  );
  const subtitle = "homes above their limits, and cells that contradict their records";
  return { element: createProblemCard("Anomalies", subtitle, query.element), query };
}

export function createUnresponsiveCard(api) {
  const columns = {
    Home: (device) => createLink("Home", device.home, device.home_name),
    Device: (device) => formatDeviceKind(device.kind),
    Cell: (device) => createLink("Cell", device.cell),
  };
  const table = createTable(columns, "None.");
  const note = createNote();
  function render({ devices, next_cursor }) {
    table.setItems(devices);
    note.textContent = next_cursor === null ? "" : `The first ${devices.length}.`;
  }
  const load = () => api.getFromShards("/v1/unresponsive-devices");
  const query = new Query(
    { load, render, intervalMs: SHARD_READ_INTERVAL_MS },
    table.element,
    note,
  );
  const subtitle = "they acknowledge setpoints and do not follow them";
  return { element: createProblemCard("Unresponsive devices", subtitle, query.element), query };
}
