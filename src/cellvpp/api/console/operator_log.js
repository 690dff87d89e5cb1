// The operator log: who asked for which change, when, and its outcome.

import { createDownloadButton } from "./actions.js";
import { createCard, createElement, createHeading, createText, createToolbar } from "./elements.js";
import { formatDateTime, formatIdentifier } from "./format.js";
import { createMemberList, describeTerms } from "./network/limit_status.js";
import { createPager, encodeParameters } from "./pager.js";
import { createTable } from "./table.js";

const SEVERITY_BY_OUTCOME = { done: "good", refused: "bad", unknown: "warning" };

/** By kind: a function from the request's arguments and a `NameCache` to its description. */
const DESCRIBERS = {
  set_limit: (limit, names) => [
    `Set the limit "${limit.name}" on `,
    createMemberList(limit, names),
    `: ${describeTerms(limit)}`,
  ],
  lift_limit: ({ name }) => [`Lift the limit "${name}"`],
  derate: ({ id, factor }, names) => [
    "Rate ",
    names.createLink("feeders", id),
    ` at ${Number((100 * factor).toPrecision(6))}%`,
  ],
  confirm_disconnection: ({ id }, names) => [
    "Confirm the disconnection of ",
    names.createLink("homes", id),
  ],
  drain: ({ id, is_drained }) => [`${is_drained ? "Drain" : "End the drain of"} node ${id}`],
  recover: ({ lost_nodes }) => [`Recover without node ${lost_nodes.join(", ")}`],
  start_model_change: ({ digest, activation = "when_prepared" }) => [
    `Change the model to ${digest.slice(0, 12)}, active ${formatIdentifier(activation)}`,
  ],
  confirm_model_change: () => ["Confirm the model change"],
  abort_model_change: () => ["Abort the model change"],
  set_resource: ({ name, feeders }) => [`Give the resource "${name}" feeders ${feeders.join(", ")}`],
  delete_resource: ({ name }) => [`Delete the resource "${name}"`],
  set_schedule: ({ name }) => [`Replace the schedule of "${name}"`],
  cancel_block: ({ name }) => [`Cancel the running block of "${name}"`],
  restore: () => ["Restore the cluster from a backup"],
};

function createOutcomeText({ kind, outcome, error }) {
  // A model change continues after its request, and may still be aborted.
  const text = outcome === "done" && kind.endsWith("model_change") ? "accepted" : outcome;
  return createText(SEVERITY_BY_OUTCOME[outcome], error ? `${text}: ${error}` : text);
}

export function createOperatorLogView({ store: { api, names } }) {
  const columns = {
    Number: (operation) => operation.number,
    Time: (operation) => formatDateTime(operation.requested_at),
    Operator: (operation) => operation.operator ?? createText("note", "no personal token"),
    Request: (operation) =>
      createElement("span", {}, ...DESCRIBERS[operation.kind](operation.arguments, names)),
    Outcome: createOutcomeText,
  };
  const table = createTable(columns, "No operation has been logged.");
  const pager = createPager(
    {
      load: (cursor) => api.get(`/v1/operations?${encodeParameters({ descending: true, cursor })}`),
      render: (page) => table.setItems(page.operations),
      labels: ["Newer", "Older"],
    },
    table.element,
  );
  const getPath = () => "/v1/operations.csv";
  const download = createDownloadButton(api, "Export as CSV", "operations.csv", getPath);
  const heading = createHeading("Operator log", "newest first, in this browser's time zone");
  const toolbar = createToolbar(...pager.buttons, download);
  return {
    elements: [createCard("stacked", heading, toolbar, pager.query.element)],
    queries: [pager.query],
  };
}
