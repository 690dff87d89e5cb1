// The first screen: tracking, capacity, grid safety and cluster health.

import { createChart } from "../charts.js";
import { createCard, createElement, createHeading, createTable, createTile } from "../elements.js";
import { formatIdentifier, formatMw } from "../format.js";
import { createNodeSummary } from "./cluster.js";
import { createFeederMaps } from "./feeder_map.js";
import {
  RELATIVE_TOLERANCE,
  describeCapacity,
  describeCluster,
  describeGrid,
  describeTracking,
} from "./headlines.js";

const BAND_LABELS = { battery: "Batteries", ev_charger: "EV charging", solar: "Solar" };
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

function createCapacityBar(direction, band) {
  const powerMw = band[`${direction}_mw`];
  const fill = createElement("div", {});
  fill.style.width = `${(100 * powerMw) / band.scaleMw || 0}%`;
  const bar = createElement("div", { className: `bar ${direction}` }, fill);
  return createElement("div", {}, formatMw(powerMw), bar);
}

export function createOverview(controls) {
  const tiles = {
    tracking: createTile("Dispatch"),
    capacity: createTile("Capacity on offer"),
    grid: createTile("Grid voltage"),
    cluster: createTile("Cluster", "from-status"),
  };
  const powerChart = createReportChart(POWER_SERIES, 200);
  const shortfallChart = createReportChart(SHORTFALL_SERIES, 115);
  const bands = createTable({
    Band: ({ band }) => BAND_LABELS[band] ?? band,
    "More export": (band) => createCapacityBar("up", band),
    "Less export": (band) => createCapacityBar("down", band),
  });
  const feederMaps = createFeederMaps();
  const nodes = createNodeSummary();

  const elements = [
    ...Object.values(tiles).map((tile) => tile.element),
    createCard(
      "span-8",
      createHeading("Power", "change in export from the baseline"),
      powerChart.element,
      createHeading("Shortfall by cause"),
      shortfallChart.element,
    ),
    createCard(
      "span-4",
      createHeading("Capacity by price band", "cheapest first"),
      bands.element,
      controls.targetForm,
      controls.simulationPanel,
    ),
    createCard(
      "span-8",
      createHeading("Feeders", "select one to see its cells"),
      feederMaps.element,
    ),
    createCard(
      "span-4 from-status",
      createHeading("Nodes", "★ heads the dispatcher"),
      nodes.element,
    ),
  ];

  function render(store) {
    tiles.cluster.setValue(...describeCluster(store));
    nodes.render(store.status);
    controls.render(store);
    if (!store.capacity) return;
    tiles.tracking.setValue(...describeTracking(store));
    tiles.capacity.setValue(...describeCapacity(store));
    tiles.grid.setValue(...describeGrid(store));
    const samples = sampleReports(store);
    powerChart.setSamples(samples);
    const targetsMw = store.reports.map((report) => Math.abs(report.target_mw));
    shortfallChart.setSamples(samples, RELATIVE_TOLERANCE * Math.max(0, ...targetsMw));
    const scaleMw = Math.max(...store.capacity.bands.flatMap((band) => [band.up_mw, band.down_mw]));
    bands.setItems(store.capacity.bands.map((band) => ({ ...band, scaleMw })));
    feederMaps.render(store.feeders);
  }

  return { elements, render };
}
