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
import { Query } from "../query.js";
import { createTable } from "../table.js";
import { listCauses } from "./shortfall.js";

const PAGE_LENGTH = 100;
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
  Metered: (report) => formatMw(report.metered_mw),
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
  let cursors = []; // of each page after the first, up to the one that is shown
  let nextCursor = null;

  const until = createElement("input", {
    type: "datetime-local",
    ariaLabel: "Issued before",
    onchange: () => showPage([]),
  });
  const getUntil = () => (until.value ? new Date(until.value) : null);
  const newer = createButton("Newer", () => showPage(cursors.slice(0, -1)));
  const older = createButton("Older", () => showPage([...cursors, nextCursor]));
  const newest = createButton("Show newest", () => {
    until.value = "";
    showPage([]);
  });
  const query = new Query(
    { load: loadPage, render: renderPage, intervalMs: Infinity },
    table.element,
  );

  async function loadPage() {
    const parameters = new URLSearchParams({ descending: true, limit: PAGE_LENGTH });
    if (cursors.length) parameters.set("cursor", cursors.at(-1));
    if (getUntil()) parameters.set("until", getUntil().toISOString());
    return api.getFresh(`/v1/dispatches?${parameters}`);
  }

  function renderPage(page) {
    nextCursor = page.next_cursor;
    newer.disabled = cursors.length === 0;
    older.disabled = nextCursor === null;
    table.setItems(page.dispatches);
    table.element.scrollTop = 0;
  }

  function showPage(newCursors) {
    cursors = [...new Set(newCursors)];
    query.reload();
  }

  function getExportPath() {
    const since = new Date((getUntil() ?? Date.now()) - EXPORT_PERIOD_MS).toISOString();
    const period = { since, ...(getUntil() && { until: getUntil().toISOString() }) };
    return `/v1/dispatches.csv?${new URLSearchParams(period)}`;
  }

  const download = createDownloadButton(
    api,
    "Export 24 hours as CSV",
    "dispatches.csv",
    getExportPath,
  );
  const toolbar = createToolbar(newest, newer, older, "Issued before", until, download);
  const heading = createHeading("Dispatches", "newest first, in this browser's time zone");
  return {
    elements: [createCard("", heading, toolbar, query.element)],
    queries: [query],
    isCacheable: false,
  };
}
