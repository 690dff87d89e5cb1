// One cell: its grant, its voltage profile, and each home's envelope.

import { createChart } from "../charts.js";
import {
  createCard,
  createHeading,
  createLink,
  createLinkList,
  createNamedLink,
  createNote,
} from "../elements.js";
import {
  formatCount,
  formatExportLimit,
  formatInteger,
  formatLabel,
  formatVoltage,
  formatVoltageRange,
  formatWatts,
} from "../format.js";
import { createSortableColumn, createTable } from "../table.js";
import { createAnomalyQuery, createConditionQuery } from "./conditions.js";
import { createAnomalyCard, createUnresponsiveCard } from "./problems.js";
import {
  createFilter,
  createLinkState,
  createResourceView,
  describeConstraint,
  describeLease,
  isAboveExportLimit,
} from "./resource.js";

function describeBudget(cell, direction) {
  const charged = formatWatts(cell[`${direction}_charged_w`]);
  return [formatWatts(cell.grant[`${direction}_budget_w`]), `Live envelopes hold ${charged}.`];
}

function describeHead({ head, epoch, share_w, dispatch_sequence }) {
  const share = `share ${formatWatts(share_w)} of dispatch ${dispatch_sequence}`;
  return [`Node ${head}`, `Epoch ${epoch}; ${dispatch_sequence ? share : "no target"}.`];
}

const createHomeLink = (home) => createLink("Home", home.id, home.name);

function listConditions({ homes, alarms }) {
  const offlineCount = homes.filter((home) => !home.is_online).length;
  const exceedingHomes = homes.filter(isAboveExportLimit);
  return [
    offlineCount === homes.length
      ? ["bad", "The cell is cut off from all its homes."]
      : offlineCount && [
          "",
          `Unreachable: ${formatInteger(offlineCount)} of ${formatCount(homes.length, "home")}.`,
        ],
    exceedingHomes.length && [
      "bad",
      "Newest reading above the export limit: ",
      createLinkList(exceedingHomes, createHomeLink),
    ],
    ...alarms.map((alarm) => ["warning", `Alarm: ${alarm}.`]),
  ];
}

/** Only a cell's feeder knows whether its offers arrive. */
function createAvailabilityQuery(api, cellId, getFeederId) {
  const load = async () =>
    getFeederId() === null ? { cells: [] } : api.get(`/v1/feeders/${getFeederId()}`);
  return createConditionQuery("The feeder's view", load, ({ cells }) => [
    cells.some(({ id, is_reachable }) => id === cellId && !is_reachable) && [
      "bad",
      "The cell is unavailable to its feeder, and takes no dispatch.",
    ],
  ]);
}

export function createCellView(context) {
  const [store, filter] = [context.store, createFilter(context)];
  let feederId = null;
  const chart = createChart({
    series: [{ label: "Home", color: "blue", style: "points" }],
    unit: "pu",
    xLabel: "Path resistance",
    xUnit: "Ω",
  });
  const table = createTable({
    Home: createHomeLink,
    Link: createSortableColumn((home) => home.is_online, createLinkState),
    Phases: createSortableColumn((home) => home.phases),
    Voltage: createSortableColumn((home) => home.voltage_pu, formatVoltage),
    "Net export": createSortableColumn(
      (home) => home.net_export_w,
      (powerW, home) => `${home.is_estimated ? "≈\u00a0" : ""}${formatWatts(powerW)}`,
    ),
    Curtailed: createSortableColumn((home) => home.curtailed_w, formatWatts),
    "Export limit": createSortableColumn((home) => home.envelope.export_limit_w, formatExportLimit),
    "Import limit": createSortableColumn((home) => home.envelope.import_limit_w, formatWatts),
    "Binding constraint": describeConstraint,
  });
  const band = createNote();
  const chartHeading = createHeading("Voltage profile", "by resistance from the cell's terminal");
  return createResourceView(context, {
    getBreadcrumb: (cell) => [
      createNamedLink("Feeder", cell.feeder, cell.feeder_name),
      formatLabel("Cell", cell.id, cell.name),
    ],
    listConditions,
    conditionQueries: [
      createAvailabilityQuery(store.api, filter.cell, () => feederId),
      createAnomalyQuery(store, filter),
    ],
    problems: [
      createAnomalyCard(store.api, "homes", filter),
      createUnresponsiveCard(store, filter),
    ],
    tiles: {
      "Export budget": (cell) => describeBudget(cell, "export"),
      "Import budget": (cell) => describeBudget(cell, "import"),
      "Grant lease": (cell) => describeLease(cell.lease, "default grant"),
      Head: describeHead,
    },
    cards: [
      createCard("", chartHeading, chart.element, band),
      createCard(
        "",
        createHeading("Homes and their envelopes", "≈ marks an estimate without a reading"),
        table.element,
      ),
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
      feederId = cell.feeder;
      table.setItems(cell.homes);
    },
  });
}
