// What the views of a feeder, a cell and a home share.

import { createElement, createText, createTile } from "../elements.js";

export const LIMIT_SERIES = [
  { label: "Lower limit", color: "red", style: "dashed" },
  { label: "Upper limit", color: "red", style: "dashed" },
];

export function createLimitColumns(store, items) {
  const limitsPu = store.feeders?.voltage_limits_pu ?? [null, null];
  return limitsPu.map((limitPu) => items.map(() => limitPu));
}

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
 * Return a view with a breadcrumb, tiles and cards. `tiles` maps each title to a function from
 * the resource to `[value, detail, severity]`.
 */
export function createResourceView({ getBreadcrumb, tiles, cards, renderCards }) {
  const title = createElement("h1", {});
  const entries = Object.entries(tiles).map(([name, describe]) => [createTile(name), describe]);
  return {
    elements: [title, ...entries.map(([tile]) => tile.element), ...cards],
    render(store, resource) {
      const breadcrumb = getBreadcrumb(resource).flatMap((part) => [" › ", part]);
      if (!title.hasChildNodes()) title.append(...breadcrumb.slice(1));
      for (const [tile, describe] of entries) tile.setValue(...describe(resource));
      renderCards(store, resource);
    },
  };
}
