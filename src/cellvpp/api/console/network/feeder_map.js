// Every feeder as one square, coloured by headroom use in one map and by voltage in the other.

import { createElement, createLink, createText } from "../elements.js";
import { formatLabel, formatMw, formatVoltageRange } from "../format.js";

const USE_THRESHOLDS = [0.25, 0.5, 0.75];
const USE_LEGEND = {
  0: "< 25%",
  1: "< 50%",
  2: "< 75%",
  3: "≥ 75%",
  alarm: "cells unavailable",
  stale: "stale",
};
const MARGIN_THRESHOLDS_PU = [0.03, 0.02, 0.01];
const MARGIN_LEGEND = {
  0: "> 0.03",
  1: "> 0.02",
  2: "> 0.01",
  3: "≤ 0.01 pu",
  alarm: "alarm",
  violation: "outside",
  stale: "no data",
};

function describeHeadroomUse(feeders, row) {
  const netExportMw = feeders.net_export_mw[row];
  const direction = netExportMw >= 0 ? "export" : "import";
  const headroomMw = feeders[`${direction}_headroom_mw`][row];
  const use = Math.abs(netExportMw) / headroomMw;
  const level = USE_THRESHOLDS.filter((threshold) => use >= threshold).length;
  return {
    level: feeders.unavailable_cell_count[row] ? "alarm" : level,
    text: `${direction} ${formatMw(Math.abs(netExportMw))}, headroom ${formatMw(headroomMw)}`,
  };
}

function describeVoltageMargin(feeders, row) {
  const [minimumPu, maximumPu] = [feeders.voltage_min_pu[row], feeders.voltage_max_pu[row]];
  if (minimumPu === null) return { level: "stale", text: "no telemetry" };
  const text = formatVoltageRange({ voltage_min_pu: minimumPu, voltage_max_pu: maximumPu });
  const [lowerLimitPu, upperLimitPu] = feeders.voltage_limits_pu;
  const marginPu = Math.min(minimumPu - lowerLimitPu, upperLimitPu - maximumPu);
  if (marginPu < 0) return { level: "violation", text };
  if (feeders.alarm_cell_count[row]) return { level: "alarm", text };
  return { level: MARGIN_THRESHOLDS_PU.filter((threshold) => marginPu <= threshold).length, text };
}

function createMap(title, legend, describeFeeder) {
  const squares = createElement("div", { className: "feeder-map" });
  const entries = Object.entries(legend).map(([level, text]) => createText(`level-${level}`, text));
  const legendElement = createElement("div", { className: "legend" }, ...entries);
  return {
    element: createElement("div", {}, createText("note", title), squares, legendElement),
    render(feeders) {
      const columnCount = Math.max(9, Math.ceil(1.5 * Math.sqrt(feeders.is_fresh.length)));
      squares.style.gridTemplateColumns = `repeat(${columnCount}, 1fr)`;
      if (squares.dataset.ids !== `${feeders.id}`) squares.replaceChildren();
      squares.dataset.ids = feeders.id;
      const links = [...squares.children];
      feeders.is_fresh.forEach((isFresh, row) => {
        const id = feeders.id[row];
        const link = links[row] ?? squares.appendChild(createLink("Feeder", id, ""));
        const { level, text } = describeFeeder(feeders, row);
        link.tabIndex = -1; // the table of feeders has the same links and values
        link.className = `level-${isFresh ? level : "stale"}`;
        const label = formatLabel("Feeder", id, feeders.name[row]);
        link.title = `${label}: ${isFresh ? text : "stale"}`;
      });
    },
  };
}

export function createFeederMaps() {
  const maps = [
    createMap("Expected use of headroom", USE_LEGEND, describeHeadroomUse),
    createMap("Margin to the nearest voltage limit", MARGIN_LEGEND, describeVoltageMargin),
  ];
  return {
    element: createElement("div", { className: "feeder-maps" }, ...maps.map((map) => map.element)),
    render: (feeders) => maps.forEach((map) => map.render(feeders)),
  };
}
