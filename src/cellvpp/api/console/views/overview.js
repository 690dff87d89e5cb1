// The first screen: tracking, capacity, grid safety and cluster health.

import { createCard, createElement, createHeading, createTable, createTile } from "../elements.js";
import { formatDeviceKind, formatMw } from "../format.js";
import { createNodeSummary } from "./cluster.js";
import { createFeederMaps } from "./feeder_map.js";
import { describeCapacity, describeCluster, describeGrid, describeTracking } from "./headlines.js";
import { createReportCharts } from "./report_charts.js";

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
  const charts = createReportCharts();
  const bands = createTable({
    Band: ({ band }) => formatDeviceKind(band),
    "More export": (band) => createCapacityBar("up", band),
    "Less export": (band) => createCapacityBar("down", band),
  });
  const feederMaps = createFeederMaps();
  const nodes = createNodeSummary();

  const elements = [
    ...Object.values(tiles).map((tile) => tile.element),
    createCard("span-8", ...charts.elements),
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
    nodes.element,
  ];

  function render(store) {
    tiles.cluster.setValue(...describeCluster(store));
    nodes.render(store.status);
    controls.render(store);
    if (!store.capacity) return;
    tiles.tracking.setValue(...describeTracking(store));
    tiles.capacity.setValue(...describeCapacity(store));
    tiles.grid.setValue(...describeGrid(store));
    charts.render(store);
    const scaleMw = Math.max(...store.capacity.bands.flatMap((band) => [band.up_mw, band.down_mw]));
    bands.setItems(store.capacity.bands.map((band) => ({ ...band, scaleMw })));
    feederMaps.render(store.feeders);
  }

  return { elements, render };
}
