// What the views of a feeder, a cell and a home share.

import {
  createElement,
  createText,
  createTiles,
  createToolbar,
  updateChildren,
} from "../elements.js";
import { formatVoltage } from "../format.js";
import { createSortableColumn } from "../table.js";
import { createConditionList, createLimitQuery } from "./conditions.js";
import { createHistory } from "./history.js";
import { exceedsLimit } from "./limit_status.js";

export const VOLTAGE_COLUMNS = {
  "Lowest voltage": createSortableColumn((item) => item.voltage_min_pu, formatVoltage),
  "Highest voltage": createSortableColumn((item) => item.voltage_max_pu, formatVoltage),
};

export function createLinkState(isReachable) {
  return isReachable ? createText("good", "reachable") : createText("bad", "unreachable");
}

export function describeLease(lease, fallback) {
  if (!lease) return ["None", `The ${fallback} applies.`, "warning"];
  const detail = `Epoch ${lease.epoch}, sequence ${lease.sequence}.`;
  return [`${lease.remaining_s.toFixed(1)} s left`, detail, "good"];
}

/** Return whether a home's reading is above the export limit of its newest envelope. */
export function isAboveExportLimit({ is_estimated, net_export_w, envelope }) {
  return !is_estimated && exceedsLimit(net_export_w, Math.max(envelope.export_limit_w, 0));
}

export function describeConstraint({ binding_constraint, setpoints_w }) {
  if (binding_constraint !== "request") return binding_constraint;
  return Object.keys(setpoints_w).length ? "none: the full request is granted" : "none: no device";
}

/** Return the query parameters that select the element of a view, such as `{ cell: 4 }`. */
export const createFilter = ({ collection, id }) => ({ [collection.slice(0, -1)]: Number(id) });

/**
 * Return a view with a breadcrumb, conditions, tiles, cards and the history. `tiles` maps each title
 * to a function from the resource to `[value, detail, severity]`. `problems` are cards with a query.
 */
export function createResourceView(context, options) {
  const {
    getBreadcrumb,
    listConditions,
    conditionQueries = [],
    tiles,
    cards,
    problems = [],
    renderCards,
  } = options;
  const { store, collection, id } = context;
  const title = createElement("h1", {});
  const limitLink = createElement("a", { href: `#/limits?${collection}=${id}` }, "Set a limit");
  const conditions = createConditionList();
  let operatorLimits = [];
  const setLimits = (limits) => (operatorLimits = limits);
  const queries = [createLimitQuery(store, createFilter(context), setLimits), ...conditionQueries];
  const conditionElements = [conditions, ...queries].map((part) => part.element);
  const headlines = createTiles(tiles);
  const queriedCards = [...problems, createHistory(context)];
  return {
    path: `/v1/${collection}/${id}`,
    queries: [...queries, ...queriedCards.map((card) => card.query)],
    elements: [
      createElement("div", {}, createToolbar(title, limitLink), ...conditionElements),
      ...headlines.elements,
      ...cards,
      ...queriedCards.map((card) => card.element),
    ],
    render(_, resource) {
      updateChildren(
        title,
        ...getBreadcrumb(resource)
          .flatMap((part) => [" › ", part])
          .slice(1),
      );
      limitLink.hidden = !store.permissions.includes("operate");
      conditions.setConditions(listConditions(resource));
      headlines.render({ ...resource, operatorLimits });
      renderCards(resource, store.feeders?.voltage_limits_pu);
    },
  };
}
