// Signs in, shows the view that the URL fragment names, refreshes it, and marks stale data.

import { showRecovery } from "./actions.js";
import { ClusterApi, sleep } from "./api.js";
import { convertToWallTimeMs, getMonotonicTimeMs } from "./clock.js";
import {
  RESOURCE,
  createResourceSelector,
  formatResourceUrl,
  openUnlessRequested,
} from "./desk/resource.js";
import { TargetController } from "./desk/target_controller.js";
import { createElement, createLinkList, updateChildren } from "./elements.js";
import { formatTime } from "./format.js";
import { describePendingChange } from "./model.js";
import { STALE_AGE_MS } from "./query.js";
import { Router, admitsLimitedToken } from "./router.js";
import { connectSearchForm } from "./search.js";
import { ClusterStore } from "./store.js";

const REFRESH_INTERVAL_MS = 2000;

const main = document.querySelector("main");
const banner = document.querySelector("#banner");
const notice = document.querySelector("#notice");
const modelChange = document.querySelector("#model-change");
const signInForm = document.querySelector("#sign-in");
const permittedResources = document.querySelector("#permitted-resources");
const signOutButton = document.querySelector("#sign-out");

const api = new ClusterApi(sessionStorage.getItem("token") ?? "");
const store = new ClusterStore(api);
const controller = new TargetController(store, showNotice); // renews in every view
const router = new Router(main, store, controller);
const selector = createResourceSelector(api, leaveResource);
let view;
let hasRefreshFailed = false;

/** Nothing that was asked for under one token is sent under another. */
function cancelCommands(cause) {
  controller.cancelCommands(cause);
  for (const confirmation of main.querySelectorAll(".confirmation")) confirmation.remove();
}

function leaveResource() {
  if (controller.isStopPending) {
    showNotice("The Stop has no answer yet. Wait, or open the other resource in another tab.");
    return false;
  }
  if (controller.renewedTarget) {
    showNotice("Stop the renewed target first, or open the other resource in another tab.");
    return false;
  }
  cancelCommands("you chose another resource");
  return true;
}

function setToken(token) {
  if (token.trim() === api.token) return;
  if (controller.renewedTarget) {
    return showNotice("Stop the renewed target before you sign in with another token.");
  }
  cancelCommands("the token has changed");
  permittedResources.replaceChildren();
  router.clearViews();
  api.token = token.trim();
  sessionStorage.setItem("token", api.token);
}

function showNotice(text) {
  notice.firstElementChild.textContent = text;
  notice.hidden = !text;
}

function showRoute() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) setToken(token);
  if (token || !location.hash) history.replaceState(null, "", "#/");
  view = router.showView(location.hash.slice(1));
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === location.hash.split("?")[0];
  }
  renderView();
  refreshResource(view);
}

const isForbidden = ({ hash }) => store.isTokenLimited && !admitsLimitedToken(hash.slice(1));

function renderView() {
  main.hidden = !signInForm.hidden || isForbidden(location) || Boolean(view.path && !view.resource);
  for (const link of document.querySelectorAll("nav a")) link.hidden = isForbidden(link);
  document.forms.search.hidden = store.isTokenLimited;
  signOutButton.hidden = !signInForm.hidden;
  if (store.status && !main.hidden) view.render?.(store, view.resource);
  const pendingChange = store.model && signInForm.hidden ? describePendingChange(store.model) : "";
  updateChildren(modelChange.firstElementChild, pendingChange);
  modelChange.hidden = !pendingChange;
  selector.setNames(signInForm.hidden ? store.resourceNames : []);
  document.querySelector("#operator").textContent = describeOperator();
  renderFreshness();
}

function describeOperator() {
  if (!store.status || !signInForm.hidden) return "";
  return `${store.operator || "Shared token"} (${store.permissions.at(-1)})`;
}

function describeStaleness(receivedAtMs, source) {
  if (getMonotonicTimeMs() - receivedAtMs <= STALE_AGE_MS) return "";
  const time = formatTime(convertToWallTimeMs(receivedAtMs));
  return `Stale data: no answer from ${source} since ${time}.`;
}

function describeResourceProblem() {
  if (isForbidden(location)) return "This page needs a token that is not limited to resources.";
  if (view.error) return `${view.resource ? "Stale data" : "Not available"}: ${view.error.message}`;
  return view.path ? describeStaleness(view.receivedAtMs, "its head") : "";
}

function renderFreshness() {
  view.queries?.forEach((query) => query.renderAge());
  const disconnection = describeStaleness(store.statusReceivedAtMs, "any node");
  const problem =
    disconnection ||
    describeResourceProblem() ||
    (store.resourceNames.length && !store.resourceNames.includes(RESOURCE)
      ? `There is no resource named "${RESOURCE}".`
      : "") ||
    describeStaleness(store.dataReceivedAtMs, "the dispatcher");
  if (banner.textContent !== problem) banner.textContent = problem;
  banner.hidden = !problem || !signInForm.hidden;
  const isStale = Boolean(view.error?.status === 404 ? disconnection : problem);
  document.body.classList.toggle("stale", isStale);
  document.body.classList.toggle("disconnected", Boolean(disconnection));
  const connection = document.querySelector("#connection");
  connection.hidden = !signInForm.hidden;
  connection.textContent =
    store.status && !disconnection
      ? `${isStale ? "Stale" : "Live"} from node ${store.status.node}`
      : "Not connected";
}

async function refreshResource(targetView) {
  if (isForbidden(location)) return;
  if (signInForm.hidden && !document.hidden) targetView.queries?.forEach((query) => query.poll());
  if (!targetView.path) return;
  try {
    const resource = await api.get(targetView.path);
    Object.assign(targetView, { resource, error: null, receivedAtMs: getMonotonicTimeMs() });
  } catch (error) {
    targetView.error = error;
    if (error.status === 404) targetView.resource = null; // a model change has removed it
  }
  renderView();
}

function showSignInForm(cause) {
  signInForm.hidden = false;
  cancelCommands("the cluster refused its token");
  signInForm.querySelector(".bad").textContent = api.token && cause;
}

function describeInvalidToken() {
  return api.isTokenWellFormed
    ? "The cluster refused this token."
    : "This token has a stray character. Copy it again.";
}

/** The token excludes this tab's resource. A tab never replaces a resource that its URL names. */
async function offerPermittedResources(error) {
  showSignInForm(`Refused: ${error.message}.`);
  const list = await api.get("/v1/resources").catch(() => null);
  const names = list?.resources.map(({ name }) => name) ?? [];
  if (names.length === 0 || openUnlessRequested(names[0])) return;
  const createLink = (name) => createElement("a", { href: formatResourceUrl(name) }, name);
  updateChildren(permittedResources, "Open ", createLinkList(names, createLink));
}

async function refreshStore() {
  let hasAnswer = false;
  try {
    hasAnswer = await store.refresh();
    signInForm.hidden = true;
  } catch (error) {
    // Any other failure shows as stale data.
    if (error.status === 401) showSignInForm(describeInvalidToken());
    if (error.status === 403) await offerPermittedResources(error);
  }
  if (hasAnswer) controller.resumeRenewal();
  if (hasAnswer && hasRefreshFailed) showRecovery();
  hasRefreshFailed = !hasAnswer;
  renderView();
}

async function refreshPeriodically(refresh) {
  for (;;) {
    await sleep(REFRESH_INTERVAL_MS);
    await refresh().catch(reportError);
  }
}

signInForm.addEventListener("submit", async (event) => {
  event.preventDefault();
  setToken(signInForm.elements.token.value);
  signInForm.reset();
  showRoute();
  await refreshStore();
  refreshResource(view);
});
signOutButton.addEventListener("click", () => {
  if (controller.renewedTarget) return showNotice("Stop the renewed target before you sign out.");
  cancelCommands("you signed out");
  sessionStorage.clear();
  location.reload();
});
notice.querySelector("button").addEventListener("click", () => showNotice(""));
document.querySelector("nav").before(selector.element);
connectSearchForm(document.forms.search, document.querySelector("#search-result"), store);
addEventListener("hashchange", showRoute);
setInterval(renderFreshness, 500);

showRoute();
refreshStore().finally(() => refreshPeriodically(refreshStore));
refreshPeriodically(() => refreshResource(view));
