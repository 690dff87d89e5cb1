// The operator limits in force, and how far each is met.

import { createOutcome } from "../actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createLink,
  createNote,
  createText,
} from "../elements.js";
import { formatDateTime, formatInteger, formatMw } from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { COLLECTIONS, createLimitForm, getLimitPath } from "./limit_form.js";

const LISTED_LINK_COUNT = 5;

function createLinkList(links, totalCount) {
  if (totalCount === 0) return "none";
  const parts = links.slice(0, LISTED_LINK_COUNT);
  const omittedCount = totalCount - parts.length;
  if (omittedCount) parts.push(`${formatInteger(omittedCount)}${parts.length ? " more" : ""}`);
  return createElement("span", {}, ...parts.flatMap((part) => [", ", part]).slice(1));
}

function createMemberList(limit) {
  const members = Object.entries(COLLECTIONS).flatMap(([collection, label]) =>
    limit[collection].map((id) => [label.slice(0, -1), id]),
  );
  const links = members.slice(0, LISTED_LINK_COUNT).map(([kind, id]) => createLink(kind, id));
  return createLinkList(links, members.length);
}

function createUnacknowledgedList(limit) {
  const links = limit.unacknowledged_homes.map(({ id, name }) => createLink("Home", id, name));
  return createLinkList(links, limit.unacknowledged_home_count);
}

function describeBound(limit, direction) {
  const limitMw = limit[`${direction}_limit_mw`];
  if (limitMw === null) return "none";
  const permitted = createNote(`${formatMw(limit[`permitted_${direction}_mw`])} permitted`);
  return createElement("div", {}, formatMw(limitMw), permitted);
}

export function createLimitsView(context) {
  const { store } = context;
  const outcome = createOutcome();
  const mayOperate = () => store.permissions.includes("operate");

  function createLiftButton({ name }) {
    async function liftLimit() {
      await store.api.sendOnce("DELETE", getLimitPath(name)).finally(() => query.reload());
      return `The limit "${name}" is lifted.`;
    }
    const confirmLift = () => outcome.confirmAction(`Lift "${name}"?`, "Confirm lift", liftLimit);
    // The label also makes the table replace this button when its row shows another limit.
    return Object.assign(createButton("Lift", confirmLift), { ariaLabel: `Lift ${name}` });
  }

  const columns = {
    Name: (limit) => limit.name,
    State: (limit) => (limit.is_met ? createText("good", "met") : createText("bad", "not met")),
    "Applies to": createMemberList,
    Export: (limit) => describeBound(limit, "export"),
    Import: (limit) => describeBound(limit, "import"),
    "Unacknowledged homes": createUnacknowledgedList,
    Expires: (limit) => (limit.expires_at ? formatDateTime(limit.expires_at) : "never"),
    "": (limit) => (mayOperate() ? createLiftButton(limit) : ""),
  };
  const table = createTable(columns, "No limit is in force.");
  const load = () => store.api.getFresh("/v1/limits");
  const query = new Query({ load, render: ({ limits }) => table.setItems(limits) }, table.element);
  const form = createLimitForm(context, () => query.reload());
  form.hidden = true;
  const heading = createHeading("Operator limits", "they outrank every target");
  return {
    elements: [createCard("span-8", heading, query.element, outcome.element), form],
    queries: [query],
    render: () => (form.hidden = !mayOperate()),
  };
}
