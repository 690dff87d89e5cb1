// The resource that this tab trades. It is in the page's query, so it is fixed for one load, and no
// target, Stop or schedule of one resource can reach another.

import { createSelect } from "../elements.js";

export const DEFAULT_RESOURCE = "default";
const PAGE_TIMEOUT_MS = 5000;

const requestedResource = new URLSearchParams(location.search).get("resource");

export const RESOURCE = requestedResource ?? DEFAULT_RESOURCE;

export const formatResourceUrl = (resource) => `?${new URLSearchParams({ resource })}${location.hash}`;

/** Load the page of `resource`, unless the URL names one. Return whether it is loading. */
export function openUnlessRequested(resource) {
  if (requestedResource === null) location.replace(formatResourceUrl(resource));
  return requestedResource === null;
}

/** Return `path` with the resource in its query. */
export function addResource(path) {
  if (RESOURCE === DEFAULT_RESOURCE) return path;
  return `${path}${path.includes("?") ? "&" : "?"}resource=${encodeURIComponent(RESOURCE)}`;
}

const isPageServed = () =>
  fetch("/", { cache: "no-store", signal: AbortSignal.timeout(PAGE_TIMEOUT_MS) }).then(
    (response) => response.ok,
    () => false,
  );

/** Return a selector that loads the page of another resource, if `mayLeave()` agrees. */
export function createResourceSelector(api, mayLeave) {
  const element = createSelect("Resource of this tab", { [RESOURCE]: RESOURCE }, async () => {
    const resource = element.value;
    element.value = RESOURCE;
    if (!mayLeave()) return;
    const query = new URLSearchParams({ resource });
    // The page's own node may have failed, and another origin has its own session storage.
    if (api.acceptingUrl === location.origin || (await isPageServed())) location.search = query;
    else location.assign(`${api.acceptingUrl}/?${query}#${new URLSearchParams({ token: api.token })}`);
  });
  element.hidden = true;
  function setNames(names) {
    const values = names.includes(RESOURCE) ? names : [...names, RESOURCE];
    element.hidden = names.length === 0 || values.join() === DEFAULT_RESOURCE;
    if (values.join() === [...element.options].map((option) => option.value).join()) return;
    element.replaceChildren(...values.map((name) => new Option(name, name, false, name === RESOURCE)));
  }
  return { element, setNames };
}
