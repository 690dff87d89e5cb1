// The resource that this tab trades. It is in the page's query, so it is fixed for one load, and no
// target, Stop or schedule of one resource can reach another.

import { createSelect } from "../elements.js";

export const DEFAULT_RESOURCE = "default";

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

/** Return a selector that loads the page of another resource, if `mayLeave()` agrees. */
export function createResourceSelector(mayLeave) {
  const element = createSelect("Resource of this tab", { [RESOURCE]: RESOURCE }, () => {
    const resource = element.value;
    element.value = RESOURCE;
    if (mayLeave()) location.search = new URLSearchParams({ resource });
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
