// The controls that only a simulation has.

import { createOutcome } from "../actions.js";
import { createButton, createCard, createHeading, createToolbar } from "../elements.js";

const EVENT_LABELS = {
  start_cloud: "Start a cloud",
  kill_head: "Kill a head",
  cut_cells: "Cut cells",
};

export function createSimulationCard(api) {
  const outcome = createOutcome();
  const startEvent = async (kind) =>
    (await api.sendOnce("POST", "/v1/simulation/events", { kind })).message;
  const buttons = Object.entries(EVENT_LABELS).map(([kind, label]) =>
    createButton(label, () => outcome.runAction(() => startEvent(kind))),
  );
  const heading = createHeading("Simulation");
  return createCard("span-3", heading, createToolbar(...buttons), outcome.element);
}
