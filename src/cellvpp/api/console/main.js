// Signs in, shows the view that the URL fragment names, refreshes it, and marks stale data.

import { ClusterApi, sleep } from "./api.js";
import { formatTime } from "./format.js";
import { connectSearchForm } from "./search.js";
import { ClusterStore } from "./store.js";
import { createCellView } from "./views/cell.js";
import { createClusterView } from "./views/cluster.js";
import { createControls } from "./views/controls.js";
import { createDispatchesView } from "./views/dispatches.js";
import { createFeederView } from "./views/feeder.js";
import { createHomeView } from "./views/home.js";
import { createOverview } from "./views/overview.js";

const REFRESH_INTERVAL_MS = 2000;
const STALE_AGE_MS = 5000;
const GRID_VIEWS = { feeders: createFeederView, cells: createCellView, homes: createHomeView };

const main = document.querySelector("main");
const banner = document.querySelector("#banner");
const signInForm = document.querySelector("#sign-in");

const api = new ClusterApi(sessionStorage.getItem("token") ?? "");
const store = new ClusterStore(api);
const controls = createControls(api); // outlives the views, so that a target keeps renewing

// A view has `elements` and `render(store, resource)`. One with a `path` also gets that resource.
let view;

function setToken(token) {
  api.token = token;
  sessionStorage.setItem("token", token);
}

function createView(route) {
  const [, collection, id] = route.match(/^\/(feeders|cells|homes)\/(\d+)$/) ?? [];
  if (collection) return { ...GRID_VIEWS[collection](), path: `/v1/${collection}/${id}` };
  if (route === "/cluster") return createClusterView();
  if (route === "/dispatches") return createDispatchesView(api);
  return createOverview(controls);
}

function showRoute() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) setToken(token);
  if (token || !location.hash) history.replaceState(null, "", "#/");
  view = { ...createView(location.hash.slice(1)), receivedAtMs: Date.now() };
  main.replaceChildren(...view.elements);
  scrollTo(0, 0);
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === location.hash;
  }
  renderView();
  refreshResource(view);
}

function renderView() {
  main.hidden = !signInForm.hidden || Boolean(view.path && !view.resource);
  if (store.status && !main.hidden) view.render(store, view.resource);
  renderFreshness();
}

function describeStaleness(receivedAtMs, source) {
  if (Date.now() - receivedAtMs <= STALE_AGE_MS) return "";
  return `Stale data: no answer from ${source} since ${formatTime(receivedAtMs)}.`;
}

function describeResourceProblem() {
  if (view.error) return `${view.resource ? "Stale data" : "Not available"}: ${view.error.message}`;
  return view.path ? describeStaleness(view.receivedAtMs, "its head") : "";
}

function renderFreshness() {
  const disconnection = describeStaleness(store.statusReceivedAtMs, "any node");
  const problem =
    disconnection ||
    describeResourceProblem() ||
    describeStaleness(store.dataReceivedAtMs, "the dispatcher");
  if (banner.textContent !== problem) banner.textContent = problem;
  banner.hidden = !problem || !signInForm.hidden;
  document.body.classList.toggle("stale", Boolean(problem));
  document.body.classList.toggle("disconnected", Boolean(disconnection));
  document.querySelector("#connection").textContent =
    store.status && !disconnection
      ? `${problem ? "Stale" : "Live"} from node ${store.status.node}`
      : "Not connected";
}

async function refreshResource(targetView) {
  if (!targetView.path) return;
  try {
    const resource = await api.get(targetView.path);
    Object.assign(targetView, { resource, error: null, receivedAtMs: Date.now() });
  } catch (error) {
    targetView.error = error;
  }
  renderView();
}

async function refreshStore() {
  try {
    await store.refresh();
    signInForm.hidden = true;
  } catch (error) {
    if (error.status === 401) signInForm.hidden = false; // any other failure shows as stale data
  }
  renderView();
}

async function refreshPeriodically(refresh) {
  for (;;) {
    await sleep(REFRESH_INTERVAL_MS);
    await refresh().catch(reportError);
  }
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(signInForm.elements.token.value);
  refreshStore();
  refreshResource(view);
});
connectSearchForm(document.querySelector("#search"), document.querySelector("#search-result"), api);
addEventListener("hashchange", showRoute);
setInterval(renderFreshness, 500);

showRoute();
refreshStore().finally(() => refreshPeriodically(refreshStore));
refreshPeriodically(() => refreshResource(view));
