// One day of the 5-minute history of a feeder, a cell or a home.

import { createDownloadButton } from "../actions.js";
import { createChart } from "../charts.js";
import {
  createCard,
  createElement,
  createHeading,
  createNote,
  createToolbar,
} from "../elements.js";
import {
  formatCount,
  formatDateTime,
  formatDuration,
  formatExportLimit,
  formatPercent,
  formatVoltageRange,
  formatWattHours,
} from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";

const REFRESH_INTERVAL_MS = 60_000;
const PERIOD_S = 300;
const MISSING_STATUSES = { pending: "not summed yet", unavailable: "unavailable" };
const CAUSE_LABELS = {
  none: "nothing",
  cell_network: "the cell's network",
  feeder_budget: "the feeder's budget",
  measured_voltage: "measured voltage",
  operator_limit: "an operator's limit",
  contract: "the contract",
  lapsed_lease: "a lapsed lease",
};

const sumCurtailedWh = (row) =>
  row.curtailed_network_wh +
  row.curtailed_operator_wh +
  row.curtailed_dispatch_wh +
  row.curtailed_lapse_wh;
const convertToMeanKw = (energyWh, row) => (3.6 * energyWh) / row.observed_s;

const POWER_SERIES = [
  {
    label: "Net export",
    color: "blue",
    style: "area",
    getValue: (row) => convertToMeanKw(row.net_export_wh, row),
  },
  {
    label: "Curtailed",
    color: "amber",
    style: "area",
    getValue: (row) => convertToMeanKw(sumCurtailedWh(row), row),
  },
  {
    label: "Export limit",
    color: "text",
    style: "dashed",
    getValue: (row) => row.export_limit_w / 1000,
  },
];
const VOLTAGE_SERIES = [
  {
    label: "Highest voltage",
    color: "amber",
    style: "steps",
    getValue: (row) => row.voltage_max_pu,
  },
  { label: "Lowest voltage", color: "blue", style: "steps", getValue: (row) => row.voltage_min_pu },
];

function describeCause(row, direction) {
  const [cause, limitName] = [row[`${direction}_cause`], row[`${direction}_operator_limit`]];
  if (!limitName) return CAUSE_LABELS[cause];
  const limit = `the operator limit "${limitName}"`;
  return cause === "operator_limit" ? limit : `${CAUSE_LABELS[cause]}, and ${limit}`;
}

function describeObservation({ status, observed_s, estimated_s }) {
  const estimate = estimated_s ? `, ${estimated_s}\u00a0s estimated` : "";
  return (status === "complete" ? status : `${status}: ${observed_s}\u00a0s`) + estimate;
}

const COLUMNS = {
  Start: (row) => formatDateTime(row.start),
  Observed: describeObservation,
  "Export limit": (row) => formatExportLimit(row.export_limit_w),
  "Export limited by": (row) => describeCause(row, "export"),
  "Import limited by": (row) => describeCause(row, "import"),
  Voltage: formatVoltageRange,
  "Net export": (row) => formatWattHours(row.net_export_wh),
  Dispatched: (row) => formatWattHours(row.dispatched_wh),
  Curtailed: (row) => formatWattHours(sumCurtailedWh(row)),
  "Of that, by operator limits": (row) => formatWattHours(row.curtailed_operator_wh),
};

/** Return a chart's columns. Each period has a sample at its start and one at its end. */
function createChartColumns(rows, series) {
  const startsS = rows.map((row) => Date.parse(row.start) / 1000);
  const createColumn = ({ getValue }) =>
    rows.flatMap((row) => Array(2).fill(row.observed_s ? getValue(row) : null));
  return [startsS.flatMap((startS) => [startS, startS + PERIOD_S]), ...series.map(createColumn)];
}

function describeTotals(rows) {
  const formatSum = (field) => formatWattHours(rows.reduce((sum, row) => sum + row[field], 0));
  return (
    `Net export ${formatSum("net_export_wh")}. Solar curtailed: ` +
    `${formatSum("curtailed_network_wh")} by network limits, ` +
    `${formatSum("curtailed_operator_wh")} by operator limits, ` +
    `${formatSum("curtailed_dispatch_wh")} by dispatch, ` +
    `${formatSum("curtailed_lapse_wh")} by lapsed leases.`
  );
}

function describeCoverage({ rows, observed_fraction }) {
  const estimatedS = rows.reduce((sum, row) => sum + row.estimated_s, 0);
  const hasUndividedRows = rows.some((row) => row.observed_s && row.curtailed_operator_wh === null);
  return [
    `These figures cover ${formatPercent(observed_fraction)} of the time.`,
    estimatedS ? ` For ${formatDuration(estimatedS)}, power is an estimate without a reading.` : "",
    hasUndividedRows ? " Rows from version 0.3.0 count operator limits as network limits." : "",
  ].join("");
}

function describeMissingRows({ rows, is_complete, unreachable_nodes }) {
  if (is_complete) return "";
  const causes = Object.entries(MISSING_STATUSES)
    .map(([status, text]) => [rows.filter((row) => row.status === status).length, text])
    .filter(([count]) => count)
    .map(([count, text]) => `${formatCount(count, "period")} ${text}`);
  if (unreachable_nodes.length) causes.push(`no answer from node ${unreachable_nodes.join(", ")}`);
  return `Incomplete: ${causes.join("; ")}.`;
}

export function createHistory({ store, collection, id }) {
  const day = createElement("input", {
    type: "date",
    ariaLabel: "Day",
    onchange: () => query.reload(),
  });
  const totals = createNote();
  const warning = createElement("p", { className: "warning" });
  const powerChart = createChart({ series: POWER_SERIES, unit: "kW", height: 180 });
  const voltageChart = createChart({ series: VOLTAGE_SERIES, unit: "pu", height: 150 });
  const charts = createElement(
    "div",
    { hidden: true },
    totals,
    powerChart.element,
    voltageChart.element,
  );
  const table = createTable(COLUMNS, "There are no figures for this day.");

  function getPath(suffix) {
    const path = `/v1/${collection}/${id}/history${suffix}`;
    if (!day.value) return path;
    const [since, until] = ["00:00", "24:00"].map((time) => new Date(`${day.value}T${time}`));
    return `${path}?since=${since.toISOString()}&until=${until.toISOString()}`;
  }

  function render(history) {
    const { rows } = history;
    const observed = rows.filter((row) => row.observed_s);
    const plotted = rows.slice(rows.indexOf(observed[0]));
    warning.textContent = describeMissingRows(history);
    charts.hidden = observed.length === 0;
    totals.textContent = `${describeTotals(observed)} ${describeCoverage(history)}`;
    powerChart.setData(createChartColumns(plotted, POWER_SERIES));
    const limits = store.feeders?.voltage_limits_pu;
    voltageChart.setData(createChartColumns(plotted, VOLTAGE_SERIES), { limits });
    table.setItems(observed.reverse());
  }

  const load = async () => store.api.get(getPath(""));
  const query = new Query(
    { load, render, intervalMs: REFRESH_INTERVAL_MS },
    warning,
    charts,
    table.element,
  );
  const fileName = `${collection.slice(0, -1)}-${id}.csv`;
  const download = createDownloadButton(store.api, "Export as CSV", fileName, () =>
    getPath(".csv"),
  );
  const heading = createHeading("History", "the last 24 hours, or one day");
  const element = createCard("", heading, createToolbar("Day", day, download), query.element);
  return { element, query };
}
