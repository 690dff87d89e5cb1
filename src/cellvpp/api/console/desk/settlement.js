// How well a resource tracked its targets in a period, from final values.

import { createDownloadButton } from "../actions.js";
import { createChart } from "../charts.js";
import {
  createCard,
  createElement,
  createHeading,
  createSelect,
  createText,
  createTiles,
  createToolbar,
} from "../elements.js";
import {
  formatCount,
  formatDateTime,
  formatDuration,
  formatMw,
  formatMwh,
  formatPercent,
} from "../format.js";
import { createPeriodPicker } from "../period_picker.js";
import { Query } from "../query.js";
import { createSortableColumn, createTable } from "../table.js";
import { RESOURCE } from "./resource.js";

const REFRESH_INTERVAL_MS = 30_000;
const WARNING_SCORE = 0.75;
const STATUS_SEVERITIES = { final: "good", partial: "warning", missing: "bad", pending: "" };

const formatKnown = (format) => (value) => (value === null ? "–" : format(value));
const formatEnergy = formatKnown(formatMwh);
const formatFraction = formatKnown(formatPercent);
const formatScore = formatKnown((score) => score.toFixed(3));
const isWhole = (row) => row.measured_s === row.duration_s;

function describeStatus(row) {
  const coverage = row.measured_s && !isWhole(row) ? `: ${row.measured_s}\u00a0s measured` : "";
  return createText(STATUS_SEVERITIES[row.status], row.status + coverage);
}

const COLUMNS = {
  Start: createSortableColumn((row) => row.start, formatDateTime),
  Status: describeStatus,
  Requested: createSortableColumn((row) => row.requested_mwh, formatEnergy),
  Final: createSortableColumn((row) => row.final_mwh, formatEnergy),
  "Final range": (row) =>
    isWhole(row) ? `${formatMwh(row.final_low_mwh)} to ${formatMwh(row.final_high_mwh)}` : "–",
  Baseline: (row) => formatEnergy(row.baseline_mwh),
  Reports: (row) => row.report_count ?? "–",
  "On target": createSortableColumn((row) => row.on_target_fraction, formatFraction),
  "Mean error": createSortableColumn((row) => row.mean_error_mw, formatMw),
  Score: createSortableColumn(
    (row) => row.score,
    (score, row) => formatScore(score) + (score === null || row.is_score_final ? "" : " so far"),
  ),
};

const convertToMeanMw = (energyMwh, row) =>
  energyMwh === null || row.status === "pending" ? null : (3600 * energyMwh) / row.duration_s;
const SERIES = [
  { label: "Final", color: "blue", style: "area", field: "final_mwh" },
  { label: "Requested", color: "text", style: "dashed", field: "requested_mwh" },
];

/** A tick at midnight shows its day. */
function formatTick(timeS) {
  const time = new Date(1000 * timeS);
  return time.getHours() || time.getMinutes()
    ? time.toLocaleTimeString("en-GB", { timeStyle: "short" })
    : time.toLocaleDateString("en-GB", { day: "numeric", month: "short" });
}

/** Return the chart's columns. Each row has a sample at its start and one at its end. */
function createChartColumns(rows) {
  const timesS = rows.flatMap((row) => {
    const startS = Date.parse(row.start) / 1000;
    return [startS, startS + row.duration_s];
  });
  const createColumn = ({ field }) =>
    rows.flatMap((row) => Array(2).fill(convertToMeanMw(row[field], row)));
  return [timesS, ...SERIES.map(createColumn)];
}

function describeScore(total) {
  if (total.score === null) return ["–", "No measured target other than 0."];
  const parts = ["precision", "correlation", "delay"]
    .filter((name) => total[`${name}_score`] !== null)
    .map((name) => `${name} ${formatScore(total[`${name}_score`])}`);
  const detail = `The mean of ${parts.join(", ")}.`;
  return [formatScore(total.score), detail, total.score < WARNING_SCORE ? "warning" : "good"];
}

function describeIntervals(total) {
  if (!total.report_count) return ["–", "No dispatch."];
  const unmeasuredCount = total.unmeasured_report_count;
  const detail = [
    `Of ${formatCount(total.report_count - unmeasuredCount, "measured interval")}.`,
    unmeasuredCount ? ` ${formatCount(unmeasuredCount, "other")} not measured.` : "",
    total.mean_error_mw === null ? "" : ` Mean error ${formatMw(total.mean_error_mw)}.`,
  ];
  return [formatFraction(total.on_target_fraction), detail.join("")];
}

function describeEnergy(total) {
  const { measured_mwh, measured_request_mwh, requested_mwh } = total;
  if (measured_mwh === null) return ["–", "No time has a final value."];
  const whole =
    measured_request_mwh === requested_mwh ? "" : `, of ${formatMwh(requested_mwh)} in all`;
  const detail = `Requested ${formatMwh(measured_request_mwh)} in the measured time${whole}.`;
  return [formatMwh(measured_mwh), detail];
}

function describeCoverage(total, rows) {
  const causes = ["partial", "missing", "pending"]
    .map((status) => [rows.filter((row) => row.status === status).length, status])
    .filter(([count]) => count)
    .map(([count, status]) => `${formatCount(count, "row")} ${status}.`);
  const hasGaps = rows.some((row) => row.status === "partial" || row.status === "missing");
  return [
    total.duration_s ? formatPercent(total.measured_s / total.duration_s) : "–",
    [`Targets were in force for ${formatDuration(total.target_s ?? 0)}.`, ...causes].join(" "),
    hasGaps ? "warning" : "",
  ];
}

export function createSettlementView({ store: { api }, parameters }) {
  const reload = () => query.reload();
  const initialName = parameters.get("resource") ?? RESOURCE;
  const resource = createSelect("Resource", { [initialName]: initialName }, reload);
  const period = createPeriodPicker("hour", reload, parameters);
  const tiles = createTiles({
    "Performance score": ({ total }) => describeScore(total),
    "Intervals on target": ({ total }) => describeIntervals(total),
    "Energy delivered": ({ total }) => describeEnergy(total),
    "Time with final values": ({ total, rows }) => describeCoverage(total, rows),
  });
  const chart = createChart({ series: SERIES, unit: "MW", formatX: formatTick });
  const table = createTable(COLUMNS, "This period has not started.");

  function getPath(suffix, times) {
    const name = encodeURIComponent(resource.value);
    return `/v1/resources/${name}/intervals${suffix}?${new URLSearchParams(times)}`;
  }

  /** A token that is limited to some resources lists only those. */
  async function listResources() {
    const { resources } = await api.get("/v1/resources");
    const known = [...resource.options].map((option) => option.value);
    const names = resources.map(({ name }) => name).filter((name) => !known.includes(name));
    resource.append(...names.map((name) => new Option(name, name)));
  }

  async function load() {
    await listResources();
    let page = await api.getFresh(getPath("", period.getPeriod()));
    const [{ total }, rows] = [page, page.intervals];
    const until = new Date(Date.parse(total.start) + 1000 * total.duration_s).toISOString();
    while (page.next_since) {
      page = await api.getFresh(getPath("", { since: page.next_since, until }));
      rows.push(...page.intervals);
    }
    return { total, rows };
  }

  function render(result) {
    tiles.render(result);
    chart.setData(createChartColumns(result.rows));
    table.setItems(result.rows.toReversed());
  }

  const query = new Query(
    { load, render, intervalMs: REFRESH_INTERVAL_MS, subject: "Settlement" },
    createElement("div", { className: "tiles" }, ...tiles.elements),
    chart.element,
    table.element,
  );
  const download = createDownloadButton(api, "Export as CSV", "intervals.csv", () =>
    getPath(".csv", period.getPeriod()),
  );
  const heading = createHeading("Settlement", "every 5 minutes, in this browser's time zone");
  const toolbar = createToolbar(resource, ...period.elements, download);
  return { elements: [createCard("", heading, toolbar, query.element)], queries: [query] };
}
