// The desk's screen: who controls the plant, how it tracks the target, and what it offers.

import { describeCluster } from "../cluster.js";
import { createCard, createElement, createHeading, createTile, createTiles } from "../elements.js";
import { formatDeviceKind, formatDuration, formatMw } from "../format.js";
import { describeGrid } from "../network/headlines.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import {
  describeCapacity,
  describeControl,
  describeEndurance,
  describeTarget,
  describeTracking,
} from "./headlines.js";
import { createReportCharts } from "./report_charts.js";
import { addResource } from "./resource.js";
import { createScheduleCards } from "./schedule.js";
import { createSimulationCard } from "./simulation.js";
import { createTargetForm } from "./target_form.js";

const HORIZONS_S = [300, 1800, 3600, 7200];

function createCapacityBar(direction, row) {
  const powerMw = row[`${direction}_mw`];
  const fill = createElement("div", {});
  fill.style.width = `${(100 * powerMw) / row.scaleMw || 0}%`;
  const bar = createElement("div", { className: `bar ${direction}` }, fill);
  return createElement("div", {}, formatMw(powerMw), bar);
}

function createCapacityTable(heading, getLabel) {
  const table = createTable({
    [heading]: getLabel,
    "More export": (row) => createCapacityBar("up", row),
    "Less export": (row) => createCapacityBar("down", row),
  });
  function setItems(rows) {
    const scaleMw = Math.max(...rows.flatMap((row) => [row.up_mw, row.down_mw]));
    table.setItems(rows.map((row) => ({ ...row, scaleMw })));
  }
  return { element: table.element, setItems };
}

function createHorizonQuery(api) {
  const table = createCapacityTable("Held for", ({ horizon_s }) => formatDuration(horizon_s));
  const load = () =>
    Promise.all(
      HORIZONS_S.map((horizonS) => api.get(addResource(`/v1/capacity?horizon_s=${horizonS}`))),
    );
  return new Query({ load, render: table.setItems, intervalMs: 5000 }, table.element);
}

export function createDeskView({ store, controller }) {
  const dispatchTiles = createTiles({
    "Controlled by": () => describeControl(store, controller),
    Target: describeTarget,
    Tracking: describeTracking,
    "Can be held for": describeEndurance,
  });
  const capacityTile = createTile("Capacity on offer");
  const gridTile = createTile("Grid voltage");
  const clusterTile = createTile("Cluster", "from-status");
  const targetForm = createTargetForm(store, controller);
  const simulation = createSimulationCard(store.api);
  simulation.hidden = true;
  const schedule = createScheduleCards(store);
  const charts = createReportCharts();
  const bands = createCapacityTable("Price band", ({ band }) => formatDeviceKind(band));
  const horizons = createHorizonQuery(store.api);
  const capacityHeading = createHeading("Capacity", "cheapest first");

  return {
    elements: [
      ...dispatchTiles.elements,
      createCard(
        "span-4",
        targetForm.element,
        capacityHeading,
        bands.element,
        createHeading("Capacity by duration"),
        horizons.element,
      ),
      createCard("span-8", ...charts.elements),
      capacityTile.element,
      gridTile.element,
      clusterTile.element,
      simulation,
      ...schedule.elements,
    ],
    queries: [horizons, schedule.query],
    render() {
      clusterTile.setValue(...describeCluster(store));
      targetForm.render();
      schedule.render();
      simulation.hidden = !(store.isSimulation && store.permissions.includes("operate"));
      gridTile.element.hidden = store.isTokenLimited;
      if (!store.capacity) return;
      for (const part of [dispatchTiles, charts]) part.render(store);
      capacityTile.setValue(...describeCapacity(store));
      if (store.feeders) gridTile.setValue(...describeGrid(store));
      bands.setItems(store.capacity.bands);
    },
  };
}
