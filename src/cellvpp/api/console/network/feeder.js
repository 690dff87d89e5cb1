// One feeder: its headroom, and each cell's grant and voltage range.

import { createChart } from "../charts.js";
import {
  createCard,
  createHeading,
  createLinkList,
  createNamedLink,
  createText,
} from "../elements.js";
import { formatCount, formatLabel, formatMw, formatVoltageRange, formatWatts } from "../format.js";
import { createSortableColumn, createTable } from "../table.js";
import { createAnomalyCard, createUnresponsiveCard } from "./problems.js";
import { VOLTAGE_COLUMNS, createFilter, createLinkState, createResourceView } from "./resource.js";

const createAlarmState = (hasAlarm) => (hasAlarm ? createText("warning", "raised") : "none");

function describeHeadroom(feeder, direction) {
  const headroom = formatMw(feeder[`${direction}_headroom_mw`]);
  const pendingMw = feeder[`pending_${direction}_headroom_mw`];
  if (pendingMw !== null) {
    return [headroom, `A reduction to ${formatMw(pendingMw)} is pending.`, "warning"];
  }
  const limit = feeder.operatorLimits.find((terms) => terms[`${direction}_limit_mw`] !== null);
  if (limit) return [headroom, `The operator limit "${limit.name}" also applies.`, "warning"];
  return [headroom, `${formatMw(feeder[`default_${direction}_mw`])} is reserved for defaults.`];
}

const createCellLink = (cell) => createNamedLink("Cell", cell.id, cell.name);

function listConditions({ cells }) {
  const describeCells = (severity, state, selected) =>
    selected.length && [
      severity,
      `${formatCount(selected.length, "cell")} ${state}: `,
      createLinkList(selected, createCellLink),
    ];
  return [
    describeCells(
      "bad",
      "unavailable",
      cells.filter((cell) => !cell.is_reachable),
    ),
    describeCells(
      "warning",
      "in alarm",
      cells.filter((cell) => cell.has_alarm),
    ),
  ];
}

export function createFeederView(context) {
  const [store, filter] = [context.store, createFilter(context)];
  const chart = createChart({
    series: [
      { label: "Highest home", color: "amber", style: "points" },
      { label: "Lowest home", color: "blue", style: "points" },
    ],
    unit: "pu",
    xLabel: "Cell",
    xUnit: "",
  });
  const table = createTable({
    Cell: createCellLink,
    Link: createSortableColumn((cell) => cell.is_reachable, createLinkState),
    Alarm: createSortableColumn((cell) => cell.has_alarm, createAlarmState),
    Homes: createSortableColumn((cell) => cell.home_count),
    ...VOLTAGE_COLUMNS,
    "Export budget": createSortableColumn((cell) => cell.grant.export_budget_w, formatWatts),
    "Import budget": createSortableColumn((cell) => cell.grant.import_budget_w, formatWatts),
    "Granted terminal voltage": (cell) => formatVoltageRange(cell.grant),
    "Binding rating": (cell) => cell.binding_constraint || "none",
  });
  return createResourceView(context, {
    getBreadcrumb: (feeder) => [formatLabel("Feeder", feeder.id, feeder.name)],
    listConditions,
    problems: [
      createAnomalyCard(store.api, "homes", filter),
      createUnresponsiveCard(store, filter),
    ],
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
    renderCards(feeder, limits) {
      const cells = feeder.cells.toSorted((left, right) => left.id - right.id);
      const fields = ["id", "voltage_max_pu", "voltage_min_pu"];
      const columns = fields.map((field) => cells.map((cell) => cell[field]));
      chart.setData(columns, { limits });
      table.setItems(cells);
    },
  });
}
