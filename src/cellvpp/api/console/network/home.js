// One home: its envelope, lease, present power, devices and history.

import { createCard, createHeading, createNamedLink } from "../elements.js";
import {
  formatDeviceKind,
  formatExportLimit,
  formatVoltage,
  formatWattHours,
  formatWatts,
} from "../format.js";
import { createTable } from "../table.js";
import { createAnomalyQuery, createUnresponsiveQuery } from "./conditions.js";
import {
  createFilter,
  createLinkState,
  createResourceView,
  describeConstraint,
  describeLease,
  isAboveExportLimit,
} from "./resource.js";

function describeExport({ is_online, is_estimated, net_export_w, curtailed_w, register }) {
  if (!is_online) return ["Unknown", "The home is unreachable.", "warning"];
  const solar = `${formatWatts(curtailed_w)} of solar is curtailed.`;
  const source = is_estimated ? "An estimate from its limits and setpoints." : "Measured.";
  return [formatWatts(net_export_w), `${source} ${register.solar_w ? solar : "It has no solar."}`];
}

function listConditions(home) {
  return [
    !home.is_online && ["bad", "The home is unreachable."],
    isAboveExportLimit(home) && [
      "bad",
      `Its newest reading, ${formatWatts(home.net_export_w)}, is above its export limit.`,
    ],
  ];
}

function describeHomeLease({ is_online, lease }) {
  if (is_online || !lease) return describeLease(lease, "default envelope");
  const detail = "It cannot be renewed. Then the default envelope applies.";
  return [`At most ${Math.ceil(lease.remaining_s)} s left`, detail, "warning"];
}

function listProperties(home) {
  const { register } = home;
  const formatCap = (capW) => (capW === null ? "none" : formatWatts(capW));
  const [importLimit, importDefault] = [home.envelope, home.default].map((envelope) =>
    formatWatts(envelope.import_limit_w),
  );
  return Object.entries({
    "Binding constraint": describeConstraint(home),
    Link: createLinkState(home.is_online),
    "Bus and phases": `${home.bus}, ${home.phases}`,
    "Import limit": `${importLimit}; ${importDefault} without a lease`,
    "Contractual caps": `export ${formatCap(register.export_cap_w)}, import ${formatCap(register.import_cap_w)}`,
    "Uncontrolled load": formatWatts(home.is_online ? home.load_w : null),
    "Confirmed change": register.is_opted_out ? "opted out" : formatWatts(home.confirmed_w),
    "Id, gateway and lease class": `${home.id}, ${register.gateway}, ${register.lease_class}`,
  });
}

function formatRating({ kind, home: { register } }) {
  const power = formatWatts(register[`${kind}_w`]);
  return kind === "battery" ? `${power}, ${formatWattHours(register.battery_wh)}` : power;
}

export function createHomeView(context) {
  const [store, filter] = [context.store, createFilter(context)];
  const properties = createTable({ Property: ([name]) => name, Value: ([, value]) => value });
  const deviceColumns = {
    Device: ({ kind }) => formatDeviceKind(kind),
    Rating: formatRating,
    "Setpoint, from the baseline": ({ kind, home }) => formatWatts(home.setpoints_w[kind]),
  };
  const devices = createTable(deviceColumns, "The home has no controllable device.");
  return createResourceView(context, {
    getBreadcrumb: (home) => [
      createNamedLink("Feeder", home.feeder, home.feeder_name),
      createNamedLink("Cell", home.cell, home.cell_name),
      home.name,
    ],
    listConditions,
    conditionQueries: [createAnomalyQuery(store, filter), createUnresponsiveQuery(store, filter)],
    tiles: {
      "Net export": describeExport,
      "Export limit": (home) => [
        formatExportLimit(home.envelope.export_limit_w),
        `${formatExportLimit(home.default.export_limit_w)} without a lease.`,
      ],
      "Envelope lease": describeHomeLease,
      Voltage: (home) => [formatVoltage(home.voltage_pu), "From the home's newest telemetry."],
    },
    cards: [
      createCard("span-6", createHeading("Connection point"), properties.element),
      createCard("span-6", createHeading("Devices"), devices.element),
    ],
    renderCards(home) {
      properties.setItems(listProperties(home));
      devices.setItems(Object.keys(home.setpoints_w).map((kind) => ({ kind, home })));
    },
  });
}
