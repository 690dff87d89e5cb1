// One home: its envelope, lease, binding constraint and setpoints.

import { createCard, createHeading, createNamedLink, createTable } from "../elements.js";
import { formatDeviceKind, formatVoltage, formatWattsAsKw } from "../format.js";
import {
  createLinkState,
  createResourceView,
  describeConstraint,
  describeLease,
} from "./resource.js";

function describeLimit(home, direction) {
  const field = `${direction}_limit_w`;
  const detail = `${formatWattsAsKw(home.default[field])} without a lease.`;
  return [formatWattsAsKw(home.envelope[field]), detail];
}

export function createHomeView() {
  const state = createTable({ Property: ([name]) => name, Value: ([, value]) => value });
  const setpoints = createTable({
    Device: ([device]) => formatDeviceKind(device),
    "Change in export": ([, powerW]) => formatWattsAsKw(powerW),
  });
  return createResourceView({
    getBreadcrumb: (home) => [
      createNamedLink("Feeder", home.feeder, home.feeder_name),
      createNamedLink("Cell", home.cell, home.cell_name),
      home.name,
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
        ["Binding constraint", describeConstraint(home)],
        ["Bus and phases", `${home.bus}, ${home.phases}`],
        ["Link", createLinkState(home.is_online)],
        ["Uncontrolled load", formatWattsAsKw(home.load_w)],
        ["Confirmed change", formatWattsAsKw(home.confirmed_w)],
      ]);
      const devices = Object.entries(home.setpoints_w);
      setpoints.setItems(devices.length ? devices : [["No device", null]]);
    },
  });
}
