// The active model version, and the progress of its newest change.

import { createOutcome } from "./actions.js";
import {
  createButton,
  createCard,
  createElement,
  createHeading,
  createLink,
  createToolbar,
  updateChildren,
} from "./elements.js";
import { formatCount } from "./format.js";
import { createTable } from "./table.js";

const ABORTABLE_STAGES = ["distributing", "preparing", "prepared"];

const isHeld = (change) => change?.stage === "prepared" && change.activation === "on_confirmation";

/** Return what an unfinished change waits for, or an empty string. */
export function describePendingChange({ change, shard_count }) {
  if (!change || ["active", "aborted"].includes(change.stage)) return "";
  const { version, stage, finished_shard_count, blocking_home_count, unready_gateways } = change;
  return [
    `Model version ${version} is ${stage}.`,
    stage !== "prepared" &&
      `Finished: ${finished_shard_count} of ${formatCount(shard_count, "shard")}.`,
    isHeld(change) && "It waits for an operator to confirm that the network is switched.",
    change.id_wait_s &&
      `It waits ${Math.ceil(change.id_wait_s / 60)} min for its new ids, after a restore or a recovery.`,
    blocking_home_count &&
      `It waits for ${formatCount(blocking_home_count, "home")} to acknowledge lower limits.`,
    unready_gateways.length && `It waits for gateway ${unready_gateways.join(", ")} to load it.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function describeChange(model) {
  const { stage, version, error } = model.change ?? {};
  if (stage === "aborted") return `Model version ${version} was aborted: ${error}`;
  return describePendingChange(model);
}

export function createModelCard(store) {
  const summary = createElement("p", {});
  const progress = createElement("p", { className: "warning" });
  const blockingHomes = createTable({
    "Homes that have not acknowledged (at most 100)": ({ id, name }) =>
      createLink("Home", id, name),
    "In the new version": (home) => (home.is_removed ? "removed" : "kept"),
  });
  const outcome = createOutcome();

  function confirmDecision(decision, label, getQuestion) {
    const { id, version } = store.model.change;
    outcome.confirmAction(getQuestion(version), label, async () => {
      await store.api.sendOnce("POST", `/v1/model/changes/${id}/${decision}`);
      return `The request to ${decision} version ${version} was accepted.`;
    });
  }
  const activation = createButton("Activate", () =>
    confirmDecision(
      "confirm",
      "Confirm activation",
      (version) => `Activate version ${version}? The network must already be switched.`,
    ),
  );
  const abort = createButton("Abort", () =>
    confirmDecision("abort", "Confirm abort", (version) => `Abort version ${version}?`),
  );
  activation.hidden = abort.hidden = true;

  function render() {
    const { version, feeder_count, cell_count, home_count, change } = store.model;
    updateChildren(
      summary,
      `Version ${version} is active, with ${formatCount(feeder_count, "feeder")}, ` +
        `${formatCount(cell_count, "cell")} and ${formatCount(home_count, "home")}.`,
    );
    updateChildren(progress, describeChange(store.model));
    blockingHomes.setItems(change?.blocking_homes ?? []);
    const mayOperate = store.permissions.includes("operate");
    activation.hidden = !(mayOperate && isHeld(change));
    abort.hidden = !(mayOperate && ABORTABLE_STAGES.includes(change?.stage));
  }

  const parts = [summary, progress, blockingHomes.element, createToolbar(activation, abort)];
  return { element: createCard("", createHeading("Model"), ...parts, outcome.element), render };
}
