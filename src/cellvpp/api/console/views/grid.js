// The drill-down from a feeder to a cell to a home.

import { createChart } from "../charts.js";
import {
  createCard,
  createElement,
  createHeading,
  createLink,
  createTable,
  createText,
  createTile,
} from "../elements.js";
import {
  formatCount,
  formatMw,
  formatVoltage,
  formatVoltageRange,
  formatWattsAsKw,
} from "../format.js";

const DEVICE_LABELS = { battery: "Battery", ev_charger: "EV charger", solar: "Solar" };
const LIMIT_SERIES = [
  { label: "Lower limit", color: "red", style: "dashed" },
  { label: "Upper limit", color: "red", style: "dashed" },
];

function createLimitColumns(store, items) {
  const limitsPu = store.feeders?.voltage_limits_pu ?? [null, null];
  return limitsPu.map((limitPu) => items.map(() => limitPu));
}

function createLinkState(isReachable) {
  return isReachable ? createText("good", "reachable") : createText("bad", "unreachable");
}

function describeLease(lease, fallback) {
  if (!lease || lease.remaining_s <= 0) return ["None", `The ${fallback} applies.`, "warning"];
  const detail = `Epoch ${lease.epoch}, sequence ${lease.sequence}.`;
  return [`${lease.remaining_s.toFixed(1)} s left`, detail, "good"];
}

/**
 * Return a view with a breadcrumb, tiles and cards. `tiles` maps each title to a function from
 * the resource to `[value, detail, severity]`.
 */
function createResourceView({ getBreadcrumb, tiles, cards, renderCards }) {
  const title = createElement("h1", {});
  const entries = Object.entries(tiles).map(([name, describe]) => [createTile(name), describe]);
  return {
    elements: [title, ...entries.map(([tile]) => tile.element), ...cards],
    render(store, resource) {
      if (!title.hasChildNodes()) {
        title.append(
          ...getBreadcrumb(resource)
            .flatMap((part) => [" › ", part])
            .slice(1),
        );
      }
      for (const [tile, describe] of entries) tile.setValue(...describe(resource));
      renderCards(store, resource);
    },
  };
}

function describeHeadroom(feeder, direction) {
  const headroom = formatMw(feeder[`${direction}_headroom_mw`]);
  const pendingMw = feeder[`pending_${direction}_headroom_mw`];
  if (pendingMw !== null) {
    return [headroom, `A reduction to ${formatMw(pendingMw)} is pending.`, "warning"];
  }
  return [headroom, `${formatMw(feeder[`default_${direction}_mw`])} is reserved for defaults.`];
}

export function createFeederView() {
  const chart = createChart({
    series: [
      { label: "Highest home", color: "amber", style: "points" },
      { label: "Lowest home", color: "blue", style: "points" },
      ...LIMIT_SERIES,
    ],
    unit: "pu",
    xLabel: "Cell",
    xUnit: "",
  });
  const table = createTable({
    Cell: (cell) => createLink("Cell", cell.id),
    Link: (cell) => createLinkState(cell.is_reachable),
    Homes: (cell) => cell.home_count,
    "Export budget": (cell) => formatWattsAsKw(cell.grant.export_budget_w),
    "Import budget": (cell) => formatWattsAsKw(cell.grant.import_budget_w),
    "Granted terminal voltage": (cell) => formatVoltageRange(cell.grant),
    "Voltage at homes": formatVoltageRange,
  });
  return createResourceView({
    getBreadcrumb: (feeder) => [`Feeder ${feeder.id}`],
    tiles: {
      "Export headroom": (feeder) => describeHeadroom(feeder, "export"),
      "Import headroom": (feeder) => describeHeadroom(feeder, "import"),
      Rating: ({ rating_factor }) => [
        `${Math.round(100 * rating_factor)}%`,
        ...(rating_factor < 1 ? ["Derated by an operator.", "warning"] : ["Not derated."]),
      ],
      Head: (feeder) => [`Node ${feeder.head}`, `Epoch ${feeder.epoch}.`],
    },
    cards: [
      createCard("", createHeading("Voltage profile", "by cell"), chart.element),
      createCard("", createHeading("Cells and their grants"), table.element),
    ],
    renderCards(store, { cells }) {
      const fields = ["id", "voltage_max_pu", "voltage_min_pu"];
      const columns = fields.map((field) => cells.map((cell) => cell[field]));
      chart.setData([...columns, ...createLimitColumns(store, cells)]);
      table.setItems(cells);
    },
  });
}

function describeBudget(cell, direction) {
  const charged = formatWattsAsKw(cell[`${direction}_charged_w`]);
  return [formatWattsAsKw(cell.grant[`${direction}_budget_w`]), `Live envelopes hold ${charged}.`];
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
    "Binding constraint": (home) => home.binding_constraint,
  });
  const band = createElement("p", { className: "note" });
  const alarms = createElement("p", { className: "warning" });
  const chartHeading = createHeading("Voltage profile", "by resistance from the cell's terminal");
  return createResourceView({
    getBreadcrumb: (cell) => [createLink("Feeder", cell.feeder), `Cell ${cell.id}`],
    tiles: {
      "Export budget": (cell) => describeBudget(cell, "export"),
      "Import budget": (cell) => describeBudget(cell, "import"),
      "Grant lease": (cell) => describeLease(cell.lease, "default grant"),
      Head: ({ head, epoch, share_w, dispatch_sequence }) => [
        `Node ${head}`,
        `Epoch ${epoch}; share ${formatWattsAsKw(share_w)} of dispatch ${dispatch_sequence}.`,
      ],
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

function describeLimit(home, direction) {
  const field = `${direction}_limit_w`;
  const detail = `${formatWattsAsKw(home.default[field])} without a lease.`;
  return [formatWattsAsKw(home.envelope[field]), detail];
}

export function createHomeView() {
  const state = createTable({ Property: ([name]) => name, Value: ([, value]) => value });
  const setpoints = createTable({
    Device: ([device]) => DEVICE_LABELS[device] ?? device,
    "Change in export": ([, powerW]) => formatWattsAsKw(powerW),
  });
  return createResourceView({
    getBreadcrumb: ({ feeder, cell, name }) => [
      createLink("Feeder", feeder),
      createLink("Cell", cell),
      name,
    ],
    tiles: {
      "Export limit": (home) => describeLimit(home, "export"),
      "Import limit": (home) => describeLimit(home, "import"),
      "Envelope lease": (home) => describeLease(home.lease, "default envelope"),
      Voltage: (home) => [formatVoltage(home.voltage_pu), "From the home's newest telemetry."],
    },
    cards: [
      createCard("span-6", createHeading("Connection point"), state.element),
      createCard("span-6", createHeading("Setpoints", "from the baseline"), setpoints.element),
    ],
    renderCards(_, home) {
      state.setItems([
        ["Binding constraint", home.binding_constraint],
        ["Link", createLinkState(home.is_online)],
        ["Uncontrolled load", formatWattsAsKw(home.load_w)],
        ["Confirmed change", formatWattsAsKw(home.confirmed_w)],
      ]);
      setpoints.setItems(Object.entries(home.setpoints_w));
    },
  });
}
