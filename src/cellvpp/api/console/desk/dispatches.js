// The archive of reports, one page at a time. A page changes only when the user asks.

import { createDownloadButton } from "../actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createToolbar,
} from "../elements.js";
import { formatDateTime, formatIdentifier, formatMs, formatMw } from "../format.js";
import { createPager, encodeParameters } from "../pager.js";
import { createTable } from "../table.js";
import { formatMetered } from "./reports.js";
import { addResource } from "./resource.js";
import { listCauses } from "./shortfall.js";

const EXPORT_PERIOD_MS = 24 * 3600 * 1000;
const NEGLIGIBLE_FRACTION = 0.001;

function formatCauses(report) {
  if (report.shortfall_mw <= NEGLIGIBLE_FRACTION * Math.abs(report.target_mw)) return "";
  return listCauses(report).map(formatIdentifier).join(", ");
}

const COLUMNS = {
  Sequence: (report) => report.sequence,
  Issued: (report) => formatDateTime(report.issued_at),
  Target: (report) => formatMw(report.target_mw),
  Expected: (report) => formatMw(report.expected_mw),
  Metered: (report) => formatMetered(report, report.metered_mw),
  "Net target": (report) => formatMw(report.target_net_export_mw),
  "Net metered": (report) => formatMw(report.metered_net_export_mw),
  Shortfall: (report) => formatMw(report.shortfall_mw),
  Cause: formatCauses,
  "Cells unavailable": (report) => report.unavailable_cell_count,
  Latency: (report) => formatMs(report.latency_ms),
  Request: (report) => report.request_id,
};

export function createDispatchesView({ store: { api } }) {
  const table = createTable(COLUMNS, "There is no dispatch before this time.");

  const until = createElement("input", {
    type: "datetime-local",
    ariaLabel: "Issued before",
    onchange: () => pager.showFirstPage(),
  });
  const getUntil = () => (until.value ? new Date(until.value) : null);
  const newest = createButton("Show newest", () => {
    until.value = "";
    pager.showFirstPage();
  });
  const render = (page) => table.setItems(page.dispatches);
  const pager = createPager(
    { load: loadPage, render, intervalMs: Infinity, labels: ["Newer", "Older"] },
    table.element,
  );

  function loadPage(cursor) {
    const parameters = { descending: true, cursor, until: getUntil()?.toISOString() };
    return api.getFresh(addResource(`/v1/dispatches?${encodeParameters(parameters)}`));
  }

  function getExportPath() {
    const since = new Date((getUntil() ?? Date.now()) - EXPORT_PERIOD_MS).toISOString();
    const period = { since, ...(getUntil() && { until: getUntil().toISOString() }) };
    return addResource(`/v1/dispatches.csv?${new URLSearchParams(period)}`);
  }

  const download = createDownloadButton(
    api,
    "Export 24 hours as CSV",
    "dispatches.csv",
    getExportPath,
  );
  const toolbar = createToolbar(newest, ...pager.buttons, "Issued before", until, download);
  const heading = createHeading("Dispatches", "newest first, in this browser's time zone");
  return {
    elements: [createCard("", heading, toolbar, pager.query.element)],
    queries: [pager.query],
    isCacheable: false,
  };
}
