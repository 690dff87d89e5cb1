// One cell: its grant, its voltage profile, and each home's envelope.

import { createChart } from "../charts.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createNamedLink,
  createTable,
} from "../elements.js";
import {
  formatCount,
  formatLabel,
  formatVoltage,
  formatVoltageRange,
  formatWattsAsKw,
} from "../format.js";
import {
  LIMIT_SERIES,
  createLimitColumns,
  createLinkState,
  createResourceView,
  describeConstraint,
  describeLease,
} from "./resource.js";

function describeBudget(cell, direction) {
  const charged = formatWattsAsKw(cell[`${direction}_charged_w`]);
  return [formatWattsAsKw(cell.grant[`${direction}_budget_w`]), `Live envelopes hold ${charged}.`];
}

function describeHead({ head, epoch, share_w, dispatch_sequence }) {
  const share = `share ${formatWattsAsKw(share_w)} of dispatch ${dispatch_sequence}`;
  return [`Node ${head}`, `Epoch ${epoch}; ${dispatch_sequence ? share : "no target"}.`];
}

export function createCellView() {
  const chart = createChart({
    series: [{ label: "Home", color: "blue", style: "points" }, ...LIMIT_SERIES],
    unit: "pu",
    xLabel: "Path resistance",
    xUnit: "Ω",
  });
  const table = createTable({
    Home: (home) => createLink("Home", home.id, home.name),
    Link: (home) => createLinkState(home.is_online),
    Voltage: (home) => formatVoltage(home.voltage_pu),
    "Export limit": (home) => formatWattsAsKw(home.envelope.export_limit_w),
    "Import limit": (home) => formatWattsAsKw(home.envelope.import_limit_w),
    "Confirmed change": (home) => formatWattsAsKw(home.confirmed_w),
    "Binding constraint": describeConstraint,
  });
  const band = createElement("p", { className: "note" });
  const alarms = createElement("p", { className: "warning" });
  const chartHeading = createHeading("Voltage profile", "by resistance from the cell's terminal");
  return createResourceView({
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
    renderCards(store, cell) {
      const homes = cell.homes.toSorted(
        (left, right) => left.path_resistance_ohm - right.path_resistance_ohm,
      );
      chart.setData([
        homes.map((home) => home.path_resistance_ohm),
        homes.map((home) => home.voltage_pu),
        ...createLimitColumns(store, homes),
      ]);
      band.textContent =
        `${formatCount(homes.length, "home")}. ` +
        `The feeder guarantees ${formatVoltageRange(cell.grant)} ` +
        `at the cell's terminal, before any transformer tap.`;
      alarms.textContent = cell.alarms.map((alarm) => `Alarm: ${alarm}.`).join(" ");
      table.setItems(cell.homes);
    },
  });
}
