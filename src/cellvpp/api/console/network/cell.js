// One cell: its grant, its voltage profile, and each home's envelope.

import { createChart } from "../charts.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createNamedLink,
  createNote,
} from "../elements.js";
import {
  formatCount,
  formatExportLimit,
  formatLabel,
  formatVoltage,
  formatVoltageRange,
  formatWatts,
} from "../format.js";
import { createSortableColumn, createTable } from "../table.js";
import {
  createLinkState,
  createResourceView,
  describeConstraint,
  describeLease,
} from "./resource.js";

function describeBudget(cell, direction) {
  const charged = formatWatts(cell[`${direction}_charged_w`]);
  return [formatWatts(cell.grant[`${direction}_budget_w`]), `Live envelopes hold ${charged}.`];
}

function describeHead({ head, epoch, share_w, dispatch_sequence }) {
  const share = `share ${formatWatts(share_w)} of dispatch ${dispatch_sequence}`;
  return [`Node ${head}`, `Epoch ${epoch}; ${dispatch_sequence ? share : "no target"}.`];
}

export function createCellView(context) {
  const chart = createChart({
    series: [{ label: "Home", color: "blue", style: "points" }],
    unit: "pu",
    xLabel: "Path resistance",
    xUnit: "Ω",
  });
  const table = createTable({
    Home: (home) => createLink("Home", home.id, home.name),
    Link: createSortableColumn((home) => home.is_online, createLinkState),
    Phases: createSortableColumn((home) => home.phases),
    Voltage: createSortableColumn((home) => home.voltage_pu, formatVoltage),
    "Net export": createSortableColumn((home) => home.net_export_w, formatWatts),
    Curtailed: createSortableColumn((home) => home.curtailed_w, formatWatts),
    "Export limit": createSortableColumn((home) => home.envelope.export_limit_w, formatExportLimit),
    "Import limit": createSortableColumn((home) => home.envelope.import_limit_w, formatWatts),
    "Binding constraint": describeConstraint,
  });
  const band = createNote();
  const alarms = createElement("p", { className: "warning" });
  const chartHeading = createHeading("Voltage profile", "by resistance from the cell's terminal");
  return createResourceView(context, {
    getBreadcrumb: (cell) => [
      createNamedLink("Feeder", cell.feeder, cell.feeder_name),
      formatLabel("Cell", cell.id, cell.name),
    ],
    tiles: {
      "Export budget": (cell) => describeBudget(cell, "export"),
      "Import budget": (cell) => describeBudget(cell, "import"),
      "Grant lease": (cell) => describeLease(cell.lease, "default grant"),
      Head: describeHead,
    },
    cards: [
      createCard("", chartHeading, chart.element, band, alarms),
      createCard("", createHeading("Homes and their envelopes"), table.element),
    ],
    renderCards(cell, limits) {
      const homes = cell.homes.toSorted(
        (left, right) => left.path_resistance_ohm - right.path_resistance_ohm,
      );
      const fields = ["path_resistance_ohm", "voltage_pu"];
      const columns = fields.map((field) => homes.map((home) => home[field]));
      chart.setData(columns, { limits });
      band.textContent =
        `${formatCount(homes.length, "home")}. ` +
        `The feeder guarantees ${formatVoltageRange(cell.grant)} ` +
        `at the cell's terminal, before any transformer tap.`;
      alarms.textContent = cell.alarms.map((alarm) => `Alarm: ${alarm}.`).join(" ");
      table.setItems(cell.homes);
    },
  });
}
