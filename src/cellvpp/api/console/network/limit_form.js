// The form that sets an operator limit.

import { createOutcome } from "../actions.js";
import { createCard, createElement, createHeading, createSelect } from "../elements.js";
import { formatCount, formatMw } from "../format.js";
import { parsePowerMw } from "../parse.js";
import { findMatches } from "../search.js";

export const COLLECTIONS = { feeders: "Feeders", cells: "Cells", homes: "Homes" };
const DIRECTIONS = ["export", "import"];
const DURATIONS_S = {
  0: "Until lifted",
  900: "15 minutes",
  3600: "1 hour",
  14400: "4 hours",
  86400: "24 hours",
};

export const getLimitPath = (name) => `/v1/limits/${encodeURIComponent(name)}`;

/** Return the id for each line of `text`. Throw `RangeError` unless each has exactly one. */
async function resolveIds(store, collection, text) {
  const ids = new Set();
  for (const line of text.split("\n").map((untrimmed) => untrimmed.trim())) {
    if (!line) continue;
    const matches = [...(await findMatches(store, collection, line)).keys()];
    if (matches.length === 0)
      throw new RangeError(`no ${collection.slice(0, -1)} is named "${line}".`);
    if (matches.length > 1)
      throw new RangeError(`"${line}" is ambiguous. Write id:${matches.join(" or id:")}.`);
    ids.add(Number(matches[0]));
  }
  return [...ids];
}

/** Return `[direction, powerMw]` for each limit that is filled in. */
function parseLimits(fields) {
  const limits = DIRECTIONS.filter((direction) => fields[direction].value.trim()).map(
    (direction) => [direction, parsePowerMw(fields[direction].value)],
  );
  if (limits.length === 0) throw new RangeError("enter an export limit, an import limit or both.");
  if (limits.some(([, powerMw]) => powerMw < 0)) throw new RangeError("a limit must be 0 or more.");
  return limits;
}

function createFields(parameters) {
  const createInput = (properties) =>
    createElement("input", { type: "text", autocomplete: "off", ...properties });
  const fields = {
    name: createInput({ required: true, maxLength: 64 }),
    collection: createSelect("Applies to", COLLECTIONS),
    members: createElement("textarea", { required: true, rows: 3 }),
    export: createInput({ placeholder: "0, 1.5 MW or 5 kW" }),
    import: createInput({ placeholder: "none" }),
    duration: createSelect("Duration", DURATIONS_S),
  };
  const collection = Object.keys(COLLECTIONS).find((key) => parameters.has(key));
  if (collection) {
    fields.collection.value = collection;
    fields.members.value = `id:${parameters.get(collection)}`;
  }
  return fields;
}

export function createLimitForm({ store, parameters }, onChange) {
  const fields = createFields(parameters);
  const outcome = createOutcome();

  async function submitForm() {
    const [name, collection] = [fields.name.value.trim(), fields.collection.value];
    if (/^\.*$|\//.test(name)) throw new RangeError("a name needs more than dots, and no slash.");
    const [limits, durationMs] = [parseLimits(fields), 1000 * fields.duration.value];
    const ids = await resolveIds(store, collection, fields.members.value);
    const existing = (await store.api.getFresh("/v1/limits")).limits;
    const terms = limits.map(([direction, powerMw]) => `${direction} to ${formatMw(powerMw)}`);
    const question =
      `For ${formatCount(ids.length, collection.slice(0, -1))}, limit total ${terms.join(" and ")}?` +
      (existing.some((limit) => limit.name === name) ? ` This replaces the limit "${name}".` : "");
    outcome.confirmAction(question, "Confirm limit", async () => {
      const body = { [collection]: ids };
      for (const [direction, powerMw] of limits) body[`${direction}_limit_mw`] = powerMw;
      if (durationMs) body.expires_at = new Date(store.serverTimeMs + durationMs);
      await store.api.sendOnce("PUT", getLimitPath(name), body).finally(onChange);
      return `The limit "${name}" is set.`;
    });
  }

  function handleSubmit(event) {
    event.preventDefault();
    submitForm().catch((error) => outcome.showError(`Not set: ${error.message}`));
  }

  const labels = Object.entries({
    "Name of the limit": fields.name,
    "Applies to": fields.collection,
    "Ids or names, one per line": fields.members,
    "Total export limit (MW)": fields.export,
    "Total import limit (MW)": fields.import,
    Duration: fields.duration,
  }).map((children) => createElement("label", {}, ...children));
  const button = createElement("button", { className: "primary" }, "Set limit");
  const form = createElement(
    "form",
    { className: "fields", onsubmit: handleSubmit },
    ...labels,
    button,
  );
  return createCard("span-4", createHeading("Set a limit"), form, outcome.element);
}
