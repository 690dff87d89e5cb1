// The feeders, cells or homes that are now the worst by one criterion.

import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createNote,
  createSelect,
  createToolbar,
} from "../elements.js";
import { formatCount, formatInteger, formatVoltage, formatWatts } from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";

export const SHARD_READ_INTERVAL_MS = 10_000; // such a read costs every cell head some time

const COLLECTIONS = { cells: "Cells", feeders: "Feeders", homes: "Homes" };
const CRITERIA = {
  high_voltage: "Highest voltage",
  low_voltage: "Lowest voltage",
  constraint_curtailment: "Most curtailed by the network",
  curtailment: "Most curtailed by any cause",
};

/** Say how much of a list is shown, and whether shards are missing from it. */
export function describeCoverage(shownCount, totalCount, unreportedShardCount, offset = 0) {
  const [first, last, total] = [offset + 1, offset + shownCount, totalCount].map(formatInteger);
  return [
    shownCount && shownCount < totalCount && `${first} to ${last} of ${total}.`,
    unreportedShardCount &&
      `Incomplete: ${formatCount(unreportedShardCount, "shard")} did not answer.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** `getSelection` returns the collection and the criterion. */
export function createRankingQuery(api, getSelection, columns, emptyText) {
  const nameColumn = ({ collection, id, name }) => createLink(collection.slice(0, -1), id, name);
  const table = createTable({ Name: nameColumn, ...columns }, emptyText);
  const note = createNote();
  async function load() {
    const [collection, criterion] = getSelection();
    return {
      collection,
      ...(await api.getFromShards(`/v1/rankings/${collection}?by=${criterion}&limit=100`)),
    };
  }
  function render({ collection, elements, element_count, unreported_shard_count }) {
    table.setItems(elements.map((element) => ({ ...element, collection })));
    note.textContent = describeCoverage(elements.length, element_count, unreported_shard_count);
  }
  return new Query({ load, render, intervalMs: SHARD_READ_INTERVAL_MS }, table.element, note);
}

export function createRankingCard(api) {
  const collection = createSelect("Rank", COLLECTIONS, () => query.reload());
  const criterion = createSelect("Rank by", CRITERIA, () => query.reload());
  const columns = {
    "Lowest voltage": (element) => formatVoltage(element.voltage_min_pu),
    "Highest voltage": (element) => formatVoltage(element.voltage_max_pu),
    "Solar curtailed": (element) => formatWatts(element.curtailed_w),
    "By the network": (element) => formatWatts(element.curtailed_constraint_w),
    "By operator limits": (element) =>
      formatWatts(element.curtailed_network_w - element.curtailed_constraint_w),
    "By dispatch": (element) => formatWatts(element.curtailed_dispatch_w),
    "By lapses": (element) => formatWatts(element.curtailed_lapse_w),
    "Net export": (element) => formatWatts(element.net_export_w),
    Homes: (element) => formatInteger(element.home_count),
  };
  const getSelection = () => [collection.value, criterion.value];
  const query = createRankingQuery(api, getSelection, columns, "None.");
  const periodLink = createElement("a", { href: "#/export-service" }, "Curtailment over a period");
  const toolbar = createToolbar(collection, criterion, periodLink);
  const element = createCard(
    "compact",
    createHeading("Ranking", `read every ${SHARD_READ_INTERVAL_MS / 1000} s`),
    toolbar,
    query.element,
  );
  return { element, query };
}
