// What needs an engineer's attention: alarms, unreachable cells, and devices or records at fault.

import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createNamedLink,
  createNote,
  createSelect,
  createText,
  createToolbar,
} from "../elements.js";
import { formatAxis, formatDeviceKind, formatDuration, formatInteger } from "../format.js";
import { createPager, encodeParameters } from "../pager.js";
import { createTable } from "../table.js";
import { describeAnomalyGaps } from "./conditions.js";
import { SHARD_READ_INTERVAL_MS, createRankingQuery, describeCoverage } from "./rankings.js";

const PAGE_LENGTH = 100;
const ANOMALY_RETENTION_S = 86_400;
const ANOMALY_ORDERS = { severity: `The worst ${PAGE_LENGTH}`, id: "All, by id" };
const ANOMALY_TITLES = {
  homes: "Homes above their limits",
  cells: "Cells that contradict their records",
};

const createProblemCard = (title, subtitle, ...children) =>
  createCard("span-6 compact", createHeading(title, subtitle), ...children);

export function createAlarmCard(names) {
  function createAlarmText(alarm) {
    const [, cellId, text] = alarm.match(/^cell (\d+)(: .*)$/s) ?? [];
    return cellId ? createElement("span", {}, names.createLink("cells", cellId), text) : alarm;
  }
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

function createProblemPager(load, render, ...children) {
  const options = {
    load,
    render,
    intervalMs: SHARD_READ_INTERVAL_MS,
    labels: ["Previous", "Next"],
  };
  return createPager(options, ...children);
}

/** `filter` restricts the list to one element, as in `{ feeder: 4 }`. */
export function createAnomalyCard(api, axis, filter = {}) {
  const columns = {
    Name: ({ id, name }) => createNamedLink(formatAxis(axis), id, name),
    Evidence: (anomaly) => anomaly.evidence,
    Duration: (anomaly) => formatDuration(anomaly.duration_s),
    "Last seen": (anomaly) => `${formatDuration(anomaly.age_s)} ago`,
  };
  const table = createTable(columns);
  const note = createNote();
  const order = createSelect("Order", ANOMALY_ORDERS, () => pager.showFirstPage());

  const countField = `${axis.slice(0, -1)}_count`;
  const loadList = (parameters) =>
    api.getFromShards(`/v1/anomalies?${encodeParameters({ ...filter, ...parameters })}`);

  async function loadPage(cursor = 0) {
    const isById = order.value === "id";
    // A list from `first_id` counts only the rest, and the earlier pages may have changed.
    const [list, wholeList] = await Promise.all([
      loadList({ limit: PAGE_LENGTH, first_id: isById ? cursor : undefined }),
      cursor ? loadList({ limit: 0 }) : null,
    ]);
    const [anomalies, remainingCount] = [list[axis], list[countField]];
    const hasNext = isById && anomalies.length < remainingCount;
    return {
      anomalies,
      remainingCount,
      totalCount: Math.max(remainingCount, wholeList?.[countField] ?? 0),
      gaps: describeAnomalyGaps(list) || (wholeList && describeAnomalyGaps(wholeList)),
      observedS: list.observed_s,
      next_cursor: hasNext ? anomalies.at(-1).id + 1 : null,
    };
  }

  function renderPage({ anomalies, remainingCount, totalCount, gaps, observedS }, pageIndex) {
    table.setItems(anomalies);
    toolbar.hidden = !pageIndex && totalCount <= PAGE_LENGTH;
    note.textContent = [
      !totalCount && !gaps && "None has been confirmed.",
      totalCount && !remainingCount && `All ${formatInteger(totalCount)} are on earlier pages.`,
      describeCoverage(anomalies.length, totalCount, 0, totalCount - remainingCount),
      gaps,
      !gaps &&
        observedS < ANOMALY_RETENTION_S &&
        `For some cells, this covers only the last ${formatDuration(observedS)}.`,
    ]
      .filter(Boolean)
      .join(" ");
  }

  const pager = createProblemPager(loadPage, renderPage, table.element, note);
  const toolbar = Object.assign(createToolbar(order, ...pager.buttons), { hidden: true });
  const subtitle = "in three checks a minute apart";
  const element = createProblemCard(ANOMALY_TITLES[axis], subtitle, toolbar, pager.query.element);
  element.classList.toggle("span-6", axis === "homes"); // a cell's evidence is a long sentence
  return { element, query: pager.query };
}

export function createUnresponsiveCard({ api, names }, filter = {}) {
  const columns = {
    Home: (device) => createLink("Home", device.home, device.home_name),
    Device: (device) => formatDeviceKind(device.kind),
    Cell: (device) => names.createLink("cells", device.cell),
  };
  const table = createTable(columns, "None is listed. Only devices that get setpoints are tested.");
  const pageNumber = createText("note", "");

  function loadPage(cursor) {
    const parameters = encodeParameters({ ...filter, limit: PAGE_LENGTH, cursor });
    return api.getFromShards(`/v1/unresponsive-devices?${parameters}`);
  }

  function renderPage({ devices, next_cursor }, pageIndex) {
    table.setItems(devices);
    toolbar.hidden = !pageIndex && next_cursor === null;
    pageNumber.textContent = `Page ${pageIndex + 1}`;
  }

  const pager = createProblemPager(loadPage, renderPage, table.element);
  const toolbar = Object.assign(createToolbar(...pager.buttons, pageNumber), { hidden: true });
  const subtitle = "they acknowledge setpoints and do not follow them";
  const element = createProblemCard("Unresponsive devices", subtitle, toolbar, pager.query.element);
  return { element, query: pager.query };
}
