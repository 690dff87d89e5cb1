// Maps routes to views. A view has `elements`, and may have `render(store, resource)`, the `path`
// of that resource, and `queries` to poll.

import { getMonotonicTimeMs } from "./clock.js";
import { createClusterView } from "./cluster.js";
import { createDispatchesView } from "./desk/dispatches.js";
import { createResourcesView } from "./desk/resources.js";
import { createSettlementView } from "./desk/settlement.js";
import { createDeskView } from "./desk/view.js";
import { createCard, createHeading, createNote } from "./elements.js";
import { createCellView } from "./network/cell.js";
import { createExportServiceView } from "./network/export_service.js";
import { createFeederView } from "./network/feeder.js";
import { createHomeView } from "./network/home.js";
import { createLimitsView } from "./network/limits.js";
import { createNetworkView } from "./network/view.js";
import { createOperatorLogView } from "./operator_log.js";

const CACHED_VIEW_COUNT = 8;
const VIEWS = {
  "/": createDeskView,
  "/dispatches": createDispatchesView,
  "/settlement": createSettlementView,
  "/resources": createResourcesView,
  "/network": createNetworkView,
  "/export-service": createExportServiceView,
  "/limits": createLimitsView,
  "/operations": createOperatorLogView,
  "/cluster": createClusterView,
};
const GRID_VIEWS = { feeders: createFeederView, cells: createCellView, homes: createHomeView };
const RESOURCE_PATHS = ["/", "/dispatches", "/settlement"];

/** Return whether the view of `route` reads only what a token that is limited to resources may. */
export const admitsLimitedToken = (route) => RESOURCE_PATHS.includes(route.split("?")[0]);

function createView(route, services) {
  const [path, query] = route.split("?");
  const [, collection, id] = path.match(/^\/(feeders|cells|homes)\/(\d+)$/) ?? [];
  if (collection) return GRID_VIEWS[collection]({ ...services, collection, id });
  if (Object.hasOwn(VIEWS, path)) {
    return VIEWS[path]({ ...services, parameters: new URLSearchParams(query) });
  }
  const note = createNote(`There is no page "${route}". To find a name, use the search.`);
  return { elements: [createCard("", createHeading("Page not found"), note)] };
}

/** Return a function that restores the present focus and scroll offsets. */
function capturePosition(container) {
  const focusedElement = container.querySelector(":focus");
  const areas = [document.documentElement, ...container.querySelectorAll(".scroll")];
  const offsets = areas.map((area) => [area.scrollLeft, area.scrollTop]);
  return () => {
    focusedElement?.focus({ preventScroll: true });
    areas.forEach((area, index) => area.scrollTo(...offsets[index]));
  };
}

/** Keeps the recent views, so that Back returns to the same filter, order and row. */
export class Router {
  #viewsByRoute = new Map();
  #view = null;

  constructor(container, store, controller) {
    this.container = container;
    this.services = { store, controller };
    history.scrollRestoration = "manual";
  }

  /** The views hold what an earlier token could read. */
  clearViews() {
    this.#viewsByRoute.clear();
  }

  showView(route) {
    const views = this.#viewsByRoute;
    if (this.#view) this.#view.restorePosition = capturePosition(this.container);
    // A confirmation or a result would be out of date when its view returns.
    for (const outcome of this.container.querySelectorAll(".outcome")) outcome.replaceChildren();
    this.#view = views.get(route) ?? {
      ...createView(route, this.services),
      receivedAtMs: getMonotonicTimeMs(),
      restorePosition: () => scrollTo(0, 0),
    };
    views.delete(route);
    if (this.#view.isCacheable ?? true) views.set(route, this.#view);
    if (views.size > CACHED_VIEW_COUNT) views.delete(views.keys().next().value);
    this.container.hidden = false;
    this.container.replaceChildren(...this.#view.elements);
    this.#view.restorePosition();
    return this.#view;
  }
}
