// Power and shortfall over time, from the newest reports.

import { createChart } from "../charts.js";
import { createHeading } from "../elements.js";
import { formatIdentifier } from "../format.js";
import { RELATIVE_TOLERANCE } from "./headlines.js";

const CAUSE_COLORS = {
  capacity: "amber",
  stale: "teal",
  unreachable: "red",
  no_quorum: "purple",
  unconfirmed: "grey",
};
const POWER_SERIES = [
  { label: "Delivered", color: "blue", style: "area", getValue: (report) => report.delivered_mw },
  { label: "Target", color: "text", style: "dashed", getValue: (report) => report.target_mw },
  { label: "Metered", color: "teal", style: "points", getValue: (report) => report.metered_mw },
];
const SHORTFALL_SERIES = Object.entries(CAUSE_COLORS).map(([cause, color]) => ({
  label: formatIdentifier(cause),
  color,
  style: "area",
  getValue: (report) => report.shortfall_by_cause_mw[cause],
}));

/** Return `[timeS, report]` samples in time order. The report is null once a target expired. */
function sampleReports({ reports, serverTimeMs }) {
  const issued = reports.map((report) => [Date.parse(report.issued_at) / 1000, report]);
  issued.sort(([firstS], [secondS]) => firstS - secondS);
  return issued.flatMap(([issuedAtS, report], index) => {
    const expiresAtS = issuedAtS + report.valid_for_s;
    if (issued[index + 1]?.[0] <= expiresAtS) return [[issuedAtS, report]];
    const endS = Math.max(issuedAtS, Math.min(expiresAtS, serverTimeMs / 1000));
    return [
      [issuedAtS, report],
      [endS, { ...report, metered_mw: null }],
      [endS, null],
    ];
  });
}

function createReportChart(series, height) {
  const chart = createChart({ series, unit: "MW", height });
  const createColumn = (samples, { getValue }) =>
    samples.map(([, report]) => report && getValue(report));
  return {
    element: chart.element,
    setSamples(samples, axisMaximum) {
      const columns = series.map((definition) => createColumn(samples, definition));
      chart.setData([samples.map(([timeS]) => timeS), ...columns], axisMaximum);
    },
  };
}

export function createReportCharts() {
  const powerChart = createReportChart(POWER_SERIES, 200);
  const shortfallChart = createReportChart(SHORTFALL_SERIES, 115);
  return {
    elements: [
      createHeading("Power", "change in export from the baseline"),
      powerChart.element,
      createHeading("Shortfall by cause"),
      shortfallChart.element,
    ],
    render(store) {
      const samples = sampleReports(store);
      const targetsMw = store.reports.map((report) => Math.abs(report.target_mw));
      powerChart.setSamples(samples);
      shortfallChart.setSamples(samples, RELATIVE_TOLERANCE * Math.max(0, ...targetsMw));
    },
  };
}
