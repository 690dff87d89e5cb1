// The resource that this tab trades. It is in the page's query, so it is fixed for one load, and no
// target, Stop or schedule of one resource can reach another.

import { createSelect } from "../elements.js";

const DEFAULT_RESOURCE = "default";

export const RESOURCE = new URLSearchParams(location.search).get("resource") ?? DEFAULT_RESOURCE;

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
    element.hidden = values.length < 2;
    if (values.join() === [...element.options].map((option) => option.value).join()) return;
    element.replaceChildren(...values.map((name) => new Option(name, name, false, name === RESOURCE)));
  }
  return { element, setNames };
}
