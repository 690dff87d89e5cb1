// The operator limits in force, and how far each is met.

import { createOutcome } from "../actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createNote,
  createText,
} from "../elements.js";
import { formatDateTime, formatMw } from "../format.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { createLimitForm, getLimitPath } from "./limit_form.js";
import {
  CHANGED_LIMITS_TEXT,
  createMemberList,
  createUnacknowledgedList,
  describeReading,
  describeState,
  summarizeLimit,
} from "./limit_status.js";

const NEWEST_OPERATIONS_PATH = "/v1/operations?descending=true&limit=250";

/** Name the person of the newest operation that set `limit`, if `operations` have it. */
function describeSetter({ name }, operations) {
  const operation = operations.find(
    ({ kind, outcome, arguments: values }) =>
      kind === "set_limit" && outcome !== "refused" && values.name === name,
  );
  if (operation?.outcome !== "done") return createElement("a", { href: "#/operations" }, "see the log");
  return operation.operator ?? "a shared token";
}

function describeBound(limit, direction) {
  const limitMw = limit[`${direction}_limit_mw`];
  if (limitMw === null) return "none";
  const permitted = createNote(`${formatMw(limit[`permitted_${direction}_mw`])} permitted`);
  const isStop = direction === "export" && limit.stops_inverters;
  return createElement("div", {}, isStop ? "all inverters stopped" : formatMw(limitMw), permitted);
}

export function createLimitsView(context) {
  const { store, parameters } = context;
  const outcome = createOutcome();
  const mayOperate = () => store.permissions.includes("operate");
  let shownList;

  function confirmLift(name, { version, limits }, preface = "") {
    const limit = limits.find((candidate) => candidate.name === name);
    if (!limit) return outcome.showError(`The limit "${name}" is no longer in force.`);
    const question = `${preface}Lift ${summarizeLimit(limit)}?`;
    outcome.confirmAction(question, "Confirm lift", async () => {
      try {
        await store.api
          .changeLimit("DELETE", getLimitPath(name), version)
          .finally(() => query.reload());
      } catch (error) {
        if (!error.newerList) throw error;
        return confirmLift(name, error.newerList, CHANGED_LIMITS_TEXT);
      }
      return `The limit "${name}" was lifted.`;
    });
  }

  function createLiftButton({ name }) {
    const button = createButton("Lift", () => confirmLift(name, shownList));
    // The label also makes the table replace this button when its row shows another limit.
    return Object.assign(button, { ariaLabel: `Lift ${name}` });
  }

  const columns = {
    Name: (limit) => createText("limit-name", limit.name),
    "": (limit) => (mayOperate() ? createLiftButton(limit) : ""),
    State: (limit) => createText(...describeState(limit)),
    "Applies to": (limit) => createMemberList(limit, store.names),
    Export: (limit) => describeBound(limit, "export"),
    Import: (limit) => describeBound(limit, "import"),
    Metered: describeReading,
    "Unacknowledged homes": createUnacknowledgedList,
    Expires: (limit) => (limit.expires_at ? formatDateTime(limit.expires_at) : "never"),
    "Set by": (limit) => describeSetter(limit, shownList.operations),
  };
  const table = createTable(columns, "No limit is in force.");
  async function load() {
    const page = store.api.get(NEWEST_OPERATIONS_PATH).catch(() => ({ operations: [] }));
    return { ...(await store.api.getFresh("/v1/limits")), operations: (await page).operations };
  }
  function renderList(list) {
    shownList = list;
    table.setItems(list.limits);
  }
  const query = new Query({ load, render: renderList }, table.element);
  const form = createLimitForm(context, () => query.reload());
  form.hidden = true;
  const heading = createHeading("Operator limits", "they outrank every target");
  return {
    elements: [createCard("span-8 stacked", heading, query.element, outcome.element), form],
    queries: [query],
    isCacheable: parameters.toString() === "", // a link's element must replace any earlier edit
    render: () => (form.hidden = !mayOperate()),
  };
}
