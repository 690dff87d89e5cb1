// What the views of a feeder, a cell and a home share.

import { createElement, createText, createTiles, createToolbar } from "../elements.js";
import { formatVoltage } from "../format.js";
import { createSortableColumn } from "../table.js";
import { createHistory } from "./history.js";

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

export function describeConstraint({ binding_constraint, setpoints_w }) {
  if (binding_constraint !== "request") return binding_constraint;
  return Object.keys(setpoints_w).length ? "none: the full request is granted" : "none: no device";
}

/**
 * Return a view with a breadcrumb, tiles, cards and the history. `tiles` maps each title to a
 * function from the resource to `[value, detail, severity]`.
 */
export function createResourceView(context, { getBreadcrumb, tiles, cards, renderCards }) {
  const { store, collection, id } = context;
  const path = `/v1/${collection}/${id}`;
  const title = createElement("h1", {});
  const limitLink = createElement("a", { href: `#/limits?${collection}=${id}` }, "Set a limit");
  const headlines = createTiles(tiles);
  const history = createHistory(context);
  return {
    path,
    queries: [history.query],
    elements: [createToolbar(title, limitLink), ...headlines.elements, ...cards, history.element],
    render(_, resource) {
      const breadcrumb = getBreadcrumb(resource).flatMap((part) => [" › ", part]);
      if (!title.hasChildNodes()) title.append(...breadcrumb.slice(1));
      limitLink.hidden = !store.permissions.includes("operate");
      headlines.render(resource);
      renderCards(resource, store.feeders?.voltage_limits_pu);
    },
  };
}
