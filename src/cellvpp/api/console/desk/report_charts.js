// Power and shortfall over time, from the newest reports.

import { createChart } from "../charts.js";
import { createElement, createHeading } from "../elements.js";
import { formatIdentifier } from "../format.js";
import { RELATIVE_TOLERANCE, getMeteredMw, isFullyMetered } from "./reports.js";
import { SHORTFALL_CAUSES } from "./shortfall.js";

const MIN_SPAN_S = 60;
const MAX_SPAN_S = 900;
const TARGET_STYLE = { label: "Target", color: "text", style: "dashed", isClipped: true };
const METERED_STYLE = { label: "Metered", color: "teal", style: "points" };
const CHANGE_SERIES = [
  { label: "Expected", color: "blue", style: "area", getValue: (report) => report.expected_mw },
  { ...TARGET_STYLE, getValue: (report) => report.target_mw },
  { ...METERED_STYLE, getValue: (report) => (isFullyMetered(report) ? report.metered_mw : null) },
  {
    ...METERED_STYLE,
    label: "Partly metered",
    color: "amber",
    getValue: (report) => (isFullyMetered(report) ? null : getMeteredMw(report)),
  },
];
const NET_EXPORT_SERIES = [
  { label: "Baseline", color: "grey", style: "steps", getValue: (report) => report.baseline_mw },
  { ...TARGET_STYLE, getValue: (report) => report.target_net_export_mw },
  { ...METERED_STYLE, getValue: (report) => report.metered_net_export_mw },
];
const SHORTFALL_SERIES = Object.entries(SHORTFALL_CAUSES).map(([cause, { color }]) => ({
  label: formatIdentifier(cause),
  color,
  style: "area",
  isClipped: true,
  getValue: (report) => report.shortfall_by_cause_mw[cause],
}));

/** Return `[timeS, report]` samples up to the present. The report is null once it has expired. */
function sampleReports({ reports, serverTimeMs }) {
  const nowS = serverTimeMs / 1000;
  const issued = reports.map((report) => [Date.parse(report.issued_at) / 1000, report]);
  issued.sort(([firstS], [secondS]) => firstS - secondS);
  const samples = issued.flatMap(([issuedAtS, report], index) => {
    const expiresAtS = issuedAtS + report.valid_for_s;
    if (issued[index + 1]?.[0] <= expiresAtS) return [[issuedAtS, report]];
    const endS = Math.max(issuedAtS, Math.min(expiresAtS, nowS));
    return [
      [issuedAtS, report],
      [endS, { ...report, metered_mw: null, metered_net_export_mw: null }],
      [endS, null],
    ];
  });
  const recent = samples.filter(([timeS]) => timeS > nowS - MAX_SPAN_S);
  const timesS = recent.map(([timeS]) => timeS);
  return [
    [Math.min(nowS - MIN_SPAN_S, ...timesS), null],
    ...recent,
    [Math.max(nowS, ...timesS), null],
  ];
}

/** `getVisibleValues` returns the values of a report that the y axis must include. */
function createReportChart(series, options, getVisibleValues) {
  const chart = createChart({ series, unit: "MW", ...options });
  const createColumn = (samples, { getValue }) =>
    samples.map(([, report]) => report && getValue(report));
  return {
    element: chart.element,
    setSamples(samples, isScaling) {
      const columns = series.map((definition) => createColumn(samples, definition));
      const visibleValues = samples.map(([, report]) =>
        report && isScaling(report) ? getVisibleValues(report) : [],
      );
      chart.setData([samples.map(([timeS]) => timeS), ...columns], { visibleValues });
    },
  };
}

function createCauseList() {
  const entries = Object.entries(SHORTFALL_CAUSES).map(([cause, { meaning }]) =>
    createElement("div", {}, createElement("b", {}, formatIdentifier(cause)), `: ${meaning}`),
  );
  const summary = createElement("summary", {}, "What the causes mean");
  return createElement("details", { className: "note" }, summary, ...entries);
}

export function createReportCharts() {
  const change = createReportChart(CHANGE_SERIES, { height: 190 }, (report) => report.target_mw);
  const netExport = createReportChart(
    NET_EXPORT_SERIES,
    { height: 130, includesZero: false },
    (report) => report.target_net_export_mw,
  );
  const shortfall = createReportChart(SHORTFALL_SERIES, { height: 110 }, (report) => [
    report.shortfall_mw,
    RELATIVE_TOLERANCE * Math.abs(report.target_mw),
  ]);
  return {
    elements: [
      createHeading("Change in export", "drag to zoom, double-click to reset"),
      change.element,
      createHeading("Net export"),
      netExport.element,
      createHeading("Shortfall by cause"),
      shortfall.element,
      createCauseList(),
    ],
    render(store) {
      const samples = sampleReports(store);
      // A target beyond the plant's whole range would flatten the power that is delivered.
      const rangeMw = store.capacity.up_mw + store.capacity.down_mw;
      const isInRange = (report) => Math.abs(report.target_mw) <= rangeMw;
      for (const chart of [change, netExport]) chart.setSamples(samples, isInRange);
      shortfall.setSamples(samples, () => true);
    },
  };
}
