// The solar energy that feeders, cells or homes lost in a period, ranked by the network's part.

import { createDownloadButton } from "../actions.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createNamedLink,
  createNote,
  createSelect,
  createTiles,
  createToolbar,
} from "../elements.js";
import {
  formatAxis,
  formatCount,
  formatDateTime,
  formatPercent,
  formatVoltage,
  formatWattHours,
} from "../format.js";
import { createPeriodPicker } from "../period_picker.js";
import { Query } from "../query.js";
import { createTable } from "../table.js";

const KINDS = { cell: "By cell", feeder: "By feeder", home: "By home" };
const CHILD_KINDS = { feeder: "cell", cell: "home" };

const formatShare = (timeS, wholeS) => (wholeS ? formatPercent(timeS / wholeS) : "–");

function createChildLink({ kind, id, since, until }) {
  const childKind = CHILD_KINDS[kind];
  if (!childKind) return "";
  const href = `#/export-service?${new URLSearchParams({ by: childKind, [kind]: id, since, until })}`;
  return createElement("a", { href }, `Its ${childKind}s`);
}

const COLUMNS = {
  Name: ({ kind, id, name }) => createNamedLink(formatAxis(`${kind}s`), id, name),
  "Lost to the network": (row) => formatWattHours(row.network_wh),
  "In the cell": (row) => formatWattHours(row.cell_network_wh),
  "On the feeder": (row) => formatWattHours(row.feeder_budget_wh),
  "By measured voltage": (row) => formatWattHours(row.measured_voltage_wh),
  "To contracts": (row) => formatWattHours(row.contract_wh),
  "To operator limits": (row) => formatWattHours(row.operator_wh),
  "To lapses": (row) => formatWattHours(row.lapse_wh),
  "To dispatch": (row) => formatWattHours(row.dispatch_wh),
  "At full export": (row) => formatShare(row.full_export_s, row.timed_s),
  "On the default": (row) => formatShare(row.default_s, row.timed_s),
  "Highest voltage": (row) => formatVoltage(row.voltage_max_pu),
  Observed: (row) => formatShare(row.observed_s, row.durationS),
  Details: createChildLink,
};

const TILES = {
  "Lost to the network": ({ total }) => [
    formatWattHours(total.network_wh),
    `${formatWattHours(total.feeder_budget_wh)} of it on the feeders.`,
  ],
  "Lost to other causes": ({ total }) => [
    formatWattHours(
      total.network_wh === null
        ? null
        : total.contract_wh + total.operator_wh + total.lapse_wh + total.dispatch_wh,
    ),
    "Contracts, operator limits, lapses and dispatch.",
  ],
  "Time at full export": ({ total }) => [
    formatShare(total.full_export_s, total.timed_s),
    `On the default: ${formatShare(total.default_s, total.timed_s)}.`,
  ],
  "Time observed": ({ total, durationS, unreachable_nodes }) => [
    formatShare(total.observed_s, durationS),
    unreachable_nodes.length
      ? `No answer from node ${unreachable_nodes.join(", ")}.`
      : "The other figures cover only this time.",
    unreachable_nodes.length ? "warning" : "",
  ],
};

export function createExportServiceView({ store: { api }, parameters }) {
  let shownPeriod = null; // "the last hour" moves, so a download repeats the report's own times
  function reload() {
    shownPeriod = null;
    query.reload();
  }
  const filter = Object.fromEntries([...parameters].filter(([name]) => Object.hasOwn(KINDS, name)));
  const kind = createSelect("Rows", KINDS, reload);
  if (Object.hasOwn(KINDS, parameters.get("by"))) kind.value = parameters.get("by");
  const period = createPeriodPicker("day", reload, parameters);
  const [tiles, table, note] = [createTiles(TILES), createTable(COLUMNS), createNote()];

  function getPath(suffix) {
    const times = shownPeriod ?? period.getPeriod();
    const terms = new URLSearchParams({ by: kind.value, ...filter, ...times });
    return `/v1/export-service${suffix}?${terms}`;
  }

  // A node sums one report at a time, so a new selection waits for the previous answer.
  let previousLoad = Promise.resolve();
  function load() {
    const fetchReport = async () => ({ kind: kind.value, ...(await api.getReport(getPath(""))) });
    return (previousLoad = previousLoad.then(fetchReport, fetchReport));
  }

  function render(report) {
    const { elements, element_count, since, until } = report;
    const durationS = (Date.parse(until) - Date.parse(since)) / 1000;
    shownPeriod = { since, until };
    tiles.render({ ...report, durationS });
    table.setItems(elements.map((row) => ({ ...row, kind: report.kind, durationS, ...shownPeriod })));
    note.textContent =
      `The first ${elements.length} of ${formatCount(element_count, report.kind)}. ` +
      `From ${formatDateTime(since)} until ${formatDateTime(until)}.`;
  }

  const query = new Query(
    { load, render, intervalMs: Infinity, subject: "Report" },
    createElement("div", { className: "tiles" }, ...tiles.elements),
    table.element,
    note,
  );
  const download = createDownloadButton(api, "Export as CSV", "export-service.csv", () =>
    getPath(".csv"),
  );
  const scope = Object.entries(filter).flatMap(([name, id]) => ["Inside", createLink(name, id)]);
  const toolbar = createToolbar(kind, ...scope, ...period.elements, download);
  const heading = createHeading("Export service", "solar energy curtailed, by cause");
  return {
    elements: [createCard("", heading, toolbar, query.element)],
    queries: [query],
    isCacheable: false,
  };
}
