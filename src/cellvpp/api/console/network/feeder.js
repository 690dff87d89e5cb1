// One feeder: its headroom, and each cell's grant and voltage range.

import { createChart } from "../charts.js";
import { createCard, createHeading, createNamedLink, createText } from "../elements.js";
import { formatLabel, formatMw, formatVoltageRange, formatWatts } from "../format.js";
import { createSortableColumn, createTable } from "../table.js";
import { VOLTAGE_COLUMNS, createLinkState, createResourceView } from "./resource.js";

const createAlarmState = (hasAlarm) => (hasAlarm ? createText("warning", "raised") : "none");

function describeHeadroom(feeder, direction) {
  const headroom = formatMw(feeder[`${direction}_headroom_mw`]);
  const pendingMw = feeder[`pending_${direction}_headroom_mw`];
  if (pendingMw !== null) {
    return [headroom, `A reduction to ${formatMw(pendingMw)} is pending.`, "warning"];
  }
  return [headroom, `${formatMw(feeder[`default_${direction}_mw`])} is reserved for defaults.`];
}

export function createFeederView(context) {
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
    Cell: (cell) => createNamedLink("Cell", cell.id, cell.name),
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
