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
  formatDateTime,
  formatDuration,
  formatVoltageRange,
  formatWattHours,
  formatWatts,
} from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";

const REFRESH_INTERVAL_MS = 60_000;
const PERIOD_S = 300;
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
const COLUMNS = {
  Start: (row) => formatDateTime(row.start),
  Observed: (row) => formatDuration(row.observed_s),
  "Export limit": (row) => formatWatts(row.export_limit_w),
  "Export limited by": (row) => CAUSE_LABELS[row.export_cause],
  "Import limited by": (row) => CAUSE_LABELS[row.import_cause],
  Voltage: formatVoltageRange,
  "Net export": (row) => formatWattHours(row.net_export_wh),
  Dispatched: (row) => formatWattHours(row.dispatched_wh),
  Curtailed: (row) => formatWattHours(sumCurtailedWh(row)),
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
  const table = createTable(COLUMNS, "No finished period of this day was observed.");

  function getPath(suffix) {
    const path = `/v1/${collection}/${id}/history${suffix}`;
    if (!day.value) return path;
    const [since, until] = ["00:00", "24:00"].map((time) => new Date(`${day.value}T${time}`));
    return `${path}?since=${since.toISOString()}&until=${until.toISOString()}`;
  }

  function render({ rows, unreachable_nodes }) {
    const observed = rows.filter((row) => row.observed_s);
    const plotted = rows.slice(rows.indexOf(observed[0]));
    warning.textContent = unreachable_nodes.length
      ? `No answer from node ${unreachable_nodes.join(", ")}, which may store missing periods.`
      : "";
    charts.hidden = observed.length === 0;
    totals.textContent = describeTotals(observed);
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
