// The form that sets an operator limit.

import { createOutcome } from "../actions.js";
import { createCard, createElement, createHeading, createSelect } from "../elements.js";
import { parsePowerMw } from "../parse.js";
import { findMatches } from "../search.js";
import {
  CHANGED_LIMITS_TEXT,
  DIRECTIONS,
  describeMembers,
  describeTerms,
  summarizeLimit,
} from "./limit_status.js";

const COLLECTIONS = { feeders: "Feeders", cells: "Cells", homes: "Homes" };
const DURATIONS_S = {
  0: "Until lifted",
  900: "15 minutes",
  3600: "1 hour",
  14400: "4 hours",
  86400: "24 hours",
};

export const getLimitPath = (name) => `/v1/limits/${encodeURIComponent(name)}`;

/** Return the names by id of the lines of `text`. Throw `RangeError` unless each has one match. */
async function resolveMembers(api, collection, text) {
  const namesById = new Map();
  for (const line of text.split("\n").map((untrimmed) => untrimmed.trim())) {
    if (!line) continue;
    const matches = (await findMatches(api, line, 0)).exact.filter(
      ({ axis }) => axis === collection,
    );
    if (matches.length === 0)
      throw new RangeError(`there is no ${collection.slice(0, -1)} "${line}".`);
    if (matches.length > 1) {
      const choices = matches.map(({ id }) => `id:${id}`).join(" or ");
      throw new RangeError(`"${line}" is ambiguous. Write ${choices}.`);
    }
    namesById.set(matches[0].id, matches[0].name);
  }
  return namesById;
}

/** Return `[field, powerMw]` for each limit that is filled in. */
function parseLimits(fields) {
  const limits = DIRECTIONS.filter((direction) => fields[direction].value.trim()).map(
    (direction) => [`${direction}_limit_mw`, parsePowerMw(fields[direction].value)],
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
    const isFormUnchanged = outcome.watchEdits();
    const [name, collection] = [fields.name.value.trim(), fields.collection.value];
    if (/^\.*$|\//.test(name)) throw new RangeError("a name needs more than dots, and no slash.");
    const [limits, durationMs] = [parseLimits(fields), 1000 * fields.duration.value];
    outcome.showProgress("Looking up the names and the limits in force…");
    const members = await resolveMembers(store.api, collection, fields.members.value);
    const list = await store.api.getFresh("/v1/limits");
    if (!isFormUnchanged()) return;
    const body = { [collection]: [...members.keys()], ...Object.fromEntries(limits) };
    const question =
      `For ${describeMembers(collection, [...members.values()])}: ${describeTerms(body)}, ` +
      `${durationMs ? `for ${DURATIONS_S[fields.duration.value]}` : "until lifted"}?`;

    function confirmLimit({ version, limits: existingLimits }, preface = "") {
      const existing = existingLimits.find((limit) => limit.name === name);
      const replacement = existing ? ` This replaces the limit ${summarizeLimit(existing)}.` : "";
      outcome.confirmAction(preface + question + replacement, "Confirm limit", async () => {
        if (durationMs) body.expires_at = new Date(store.serverTimeMs + durationMs);
        try {
          await store.api.changeLimit("PUT", getLimitPath(name), version, body).finally(onChange);
        } catch (error) {
          if (!error.newerList || !isFormUnchanged()) throw error;
          return confirmLimit(error.newerList, CHANGED_LIMITS_TEXT);
        }
        return `The limit "${name}" was set.`;
      });
    }
    confirmLimit(list);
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
    { className: "fields", onsubmit: handleSubmit, oninput: outcome.cancelConfirmation },
    ...labels,
    button,
  );
  return createCard("span-4", createHeading("Set a limit"), form, outcome.element);
}
