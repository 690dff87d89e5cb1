// The network engineer's screen: what is wrong, what is worst, and every feeder.

import {
  createCard,
  createHeading,
  createNamedLink,
  createText,
  createTiles,
} from "../elements.js";
import { formatMw } from "../format.js";
import { Query } from "../query.js";
import { createSortableColumn, createTable } from "../table.js";
import { createFeederMaps } from "./feeder_map.js";
import {
  describeAlarms,
  describeGrid,
  describeLapses,
  describeUnavailableCells,
} from "./headlines.js";
import {
  createAlarmCard,
  createAnomalyCard,
  createUnreachableCard,
  createUnresponsiveCard,
} from "./problems.js";
import { SHARD_READ_INTERVAL_MS, createRankingCard } from "./rankings.js";
import { VOLTAGE_COLUMNS } from "./resource.js";

const createFreshnessState = (isFresh) => (isFresh ? "live" : createText("bad", "stale"));

const FEEDER_COLUMNS = {
  Feeder: (feeder) => createNamedLink("Feeder", feeder.id, feeder.name),
  Data: createSortableColumn((feeder) => feeder.is_fresh, createFreshnessState),
  ...VOLTAGE_COLUMNS,
  "Expected net export": createSortableColumn((feeder) => feeder.net_export_mw, formatMw),
  "Export headroom": createSortableColumn((feeder) => feeder.export_headroom_mw, formatMw),
  "Import headroom": createSortableColumn((feeder) => feeder.import_headroom_mw, formatMw),
  "Operator limits": (feeder) => feeder.limitNames.join(", "),
  "Cells unavailable": createSortableColumn((feeder) => feeder.unavailable_cell_count),
  "Cells in alarm": createSortableColumn((feeder) => feeder.alarm_cell_count),
};

function convertToRows({ alarms, voltage_limits_pu, ...columns }) {
  const entries = Object.entries(columns);
  return columns.id.map((_, row) =>
    Object.fromEntries(entries.map(([field, values]) => [field, values[row]])),
  );
}

export function createNetworkView({ store }) {
  const tiles = createTiles({
    "Grid voltage": describeGrid,
    "In alarm": describeAlarms,
    Unavailable: describeUnavailableCells,
    "Online without a lease": describeLapses,
  });
  const alarms = createAlarmCard(store.names);
  const ranking = createRankingCard(store.api);
  const problems = [
    createUnreachableCard(store.api),
    createAnomalyCard(store.api, "homes"),
    createUnresponsiveCard(store),
    createAnomalyCard(store.api, "cells"),
  ];
  const maps = createFeederMaps();
  const feeders = createTable(FEEDER_COLUMNS);
  let limits = [];
  function renderFeeders() {
    const addLimits = (row) => ({
      ...row,
      limitNames: limits.filter((limit) => limit.feeders.includes(row.id)).map(({ name }) => name),
    });
    if (store.feeders) feeders.setItems(convertToRows(store.feeders).map(addLimits));
  }
  const limitQuery = new Query({
    subject: "Operator limits",
    intervalMs: SHARD_READ_INTERVAL_MS,
    load: () => store.api.getFromShards("/v1/limits"),
    render(list) {
      limits = list.limits;
      renderFeeders();
    },
  });
  const feederElements = [maps.element, limitQuery.element, feeders.element];
  return {
    elements: [
      ...tiles.elements,
      ...[ranking, alarms, ...problems].map((card) => card.element),
      createCard("compact", createHeading("All feeders"), ...feederElements),
    ],
    queries: [...[ranking, ...problems].map((card) => card.query), limitQuery],
    render() {
      if (!store.capacity) return;
      tiles.render(store);
      alarms.setAlarms(store.feeders.alarms);
      maps.render(store.feeders);
      renderFeeders();
    },
  };
}
