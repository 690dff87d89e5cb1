// Lists and defines resources. Each change names the version that the user saw, so it cannot undo
// another.

import { createOutcome } from "../actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createLinkList,
  createToolbar,
} from "../elements.js";
import { formatCount, formatInteger, formatLabel } from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { FeederIndex } from "./feeder_index.js";
import { DEFAULT_RESOURCE } from "./resource.js";

const NAME_PATTERN = /^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$/;
const LISTED_FEEDER_COUNT = 5;

function parseName(text) {
  const name = text.trim();
  if (!NAME_PATTERN.test(name)) {
    const rule = "up to 64 letters, digits, _, . and -, starting with a letter or a digit";
    throw new RangeError(`"${name}" is not a name: use ${rule}.`);
  }
  if (name.toLowerCase() === DEFAULT_RESOURCE) {
    throw new RangeError(`"${DEFAULT_RESOURCE}" always has the feeders that no other resource has.`);
  }
  return name;
}

function describeFeeders(index, ids) {
  const labels = ids
    .slice(0, LISTED_FEEDER_COUNT)
    .map((id) => formatLabel("Feeder", id, index.getName(id)));
  const omittedCount = ids.length - labels.length;
  return labels.join(", ") + (omittedCount ? ` and ${formatInteger(omittedCount)} more` : "");
}

export function createResourcesView({ store }) {
  const [listOutcome, formOutcome] = [createOutcome(), createOutcome()];
  const mayOperate = () => store.permissions.includes("operate");
  const fields = {
    name: createElement("input", { type: "text", autocomplete: "off", required: true }),
    feeders: createElement("textarea", { required: true, rows: 6 }),
  };
  let shownList = null;
  let edited = null; // the resource whose feeders were copied into the form

  function sendChange(method, name, version, body) {
    const path = `/v1/resources/${encodeURIComponent(name)}?read_version=${version}`;
    return store.api.sendOnce(method, path, body).finally(() => query.reload());
  }

  function confirmDefinition() {
    if (!shownList || !store.feeders) throw new RangeError("the resources have not been read.");
    const [name, index] = [parseName(fields.name.value), new FeederIndex(store.feeders)];
    const ids = index.parseLines(fields.feeders.value);
    const existing = shownList.resources.find((resource) => resource.name === name);
    const releasedIds = existing?.feeders.filter((id) => !ids.includes(id)) ?? [];
    const question =
      `${existing ? "Change" : "Create"} the resource "${name}", with ${describeFeeders(index, ids)}?` +
      (releasedIds.length ? ` "${DEFAULT_RESOURCE}" gets ${describeFeeders(index, releasedIds)}.` : "");
    const { version } = edited?.name === name ? edited : shownList;
    formOutcome.confirmAction(question, "Confirm resource", async () => {
      edited = null; // after a conflict, the next question compares with the present feeders
      await sendChange("PUT", name, version, { feeders: ids });
      return `The resource "${name}" has ${formatCount(ids.length, "feeder")}.`;
    });
  }

  function submitForm(event) {
    event.preventDefault();
    try {
      confirmDefinition();
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
      formOutcome.showError(`Not set: ${error.message}`);
    }
  }

  function editResource(resource) {
    if (!store.feeders) return formOutcome.showError("The feeders have not been read.");
    edited = resource;
    fields.name.value = resource.name;
    fields.feeders.value = new FeederIndex(store.feeders).formatLines(resource.feeders);
    formOutcome.cancelConfirmation();
    fields.feeders.focus();
  }

  function confirmDeletion({ name, version, feeders }) {
    const question =
      `Delete the resource "${name}" and its reserve? ` +
      `"${DEFAULT_RESOURCE}" gets its ${formatCount(feeders.length, "feeder")}.`;
    listOutcome.confirmAction(question, "Confirm deletion", async () => {
      await sendChange("DELETE", name, version);
      return `The resource "${name}" was deleted.`;
    });
  }

  function createActions(resource) {
    if (!mayOperate() || resource.name === DEFAULT_RESOURCE) return "";
    const buttons = Object.entries({ Edit: editResource, Delete: confirmDeletion }).map(
      ([label, handleClick]) =>
        Object.assign(
          createButton(label, () => handleClick(resource)),
          { ariaLabel: `${label} ${resource.name}` },
        ),
    );
    const toolbar = createToolbar(...buttons);
    toolbar.dataset.version = resource.version; // so that the table replaces outdated buttons
    return toolbar;
  }

  const table = createTable({
    Name: ({ name }) => name,
    Feeders: ({ feeders }) =>
      feeders.length ? createLinkList(feeders, (id) => store.names.createLink("feeders", id)) : "none",
    Homes: ({ home_count }) => formatInteger(home_count),
    "": createActions,
  });
  function renderList(list) {
    shownList = list;
    table.setItems(list.resources);
  }
  const load = () => store.api.getFresh("/v1/resources");
  const query = new Query({ load, render: renderList, subject: "Resources" }, table.element);
  const form = createElement(
    "form",
    { className: "fields", onsubmit: submitForm, oninput: formOutcome.cancelConfirmation },
    createElement("label", {}, "Name of the resource", fields.name),
    createElement("label", {}, "Feeder ids or names, one per line", fields.feeders),
    createElement("button", { className: "primary" }, "Set resource"),
  );
  const formCard = createCard("span-4", createHeading("Define a resource"), form, formOutcome.element);
  formCard.hidden = true;
  const heading = createHeading("Resources", "each takes its own targets");
  return {
    elements: [createCard("span-8 stacked", heading, query.element, listOutcome.element), formCard],
    queries: [query],
    render: () => (formCard.hidden = !mayOperate()),
  };
}
