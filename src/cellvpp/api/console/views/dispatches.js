// The newest reports, and their export as CSV.

import { createCard, createElement, createHeading, createTable, createText } from "../elements.js";
import { formatIdentifier, formatMs, formatMw, formatTime } from "../format.js";

const EXPORT_PERIOD_MS = 24 * 3600 * 1000;
const DISPLAY_RESOLUTION_MW = 0.001;

function formatCauses(report) {
  return Object.entries(report.shortfall_by_cause_mw)
    .filter(([, powerMw]) => powerMw >= DISPLAY_RESOLUTION_MW)
    .map(([cause]) => formatIdentifier(cause))
    .join(", ");
}

async function downloadCsv(api) {
  const since = new Date(Date.now() - EXPORT_PERIOD_MS).toISOString();
  const href = URL.createObjectURL(await api.download(`/v1/dispatches.csv?since=${since}`));
  createElement("a", { href, download: "dispatches.csv" }).click();
  URL.revokeObjectURL(href);
}

export function createDispatchesView(api) {
  const table = createTable({
    Sequence: (report) => report.sequence,
    Issued: (report) => formatTime(report.issued_at),
    Target: (report) => formatMw(report.target_mw),
    Accepted: (report) => formatMw(report.accepted_mw),
    Delivered: (report) => formatMw(report.delivered_mw),
    Metered: (report) => formatMw(report.metered_mw),
    Shortfall: (report) => formatMw(report.shortfall_mw),
    Cause: formatCauses,
    "Cells unavailable": (report) => report.unavailable_cell_count,
    Latency: (report) => formatMs(report.latency_ms),
    Request: (report) => report.request_id,
  });
  const failure = createText("bad", "");
  const button = createElement("button", { onclick: exportReports }, "Export 24 hours as CSV");

  async function exportReports() {
    button.disabled = true;
    failure.textContent = "";
    await downloadCsv(api).catch((error) => failure.append(`Export failed: ${error.message}`));
    button.disabled = false;
  }

  return {
    elements: [
      createCard("", createHeading("Dispatches", "newest first"), table.element),
      createElement("div", { className: "controls" }, button, failure),
    ],
    render: (store) => table.setItems(store.reports.toReversed()),
  };
}
