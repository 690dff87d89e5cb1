// The desk's form for a target.

import { createOutcome } from "../actions.js";
import { createButton, createElement, createHeading, createSelect } from "../elements.js";
import { formatMw } from "../format.js";
import { parsePowerMw } from "../parse.js";
import { getClientName } from "./target_controller.js";

const TARGET_KINDS = { export_change_mw: "Export change", net_export_mw: "Net export" };

/** Return why `target` needs a confirmation, or an empty string. */
function describeRisks(store, controller, target) {
  const { capacity } = store;
  const report = store.getActiveReport();
  const risks = [];
  if (report && report.client_id !== controller.clientId) {
    risks.push(`The plant is following ${getClientName(report)}.`);
  }
  if (capacity) {
    const changeMw = target.export_change_mw ?? target.net_export_mw - capacity.baseline_mw;
    const offeredMw = changeMw > 0 ? capacity.up_mw : capacity.down_mw;
    if (Math.abs(changeMw) > offeredMw) {
      risks.push(`A change of ${formatMw(changeMw)} exceeds the ${formatMw(offeredMw)} on offer.`);
    }
  }
  return risks.join(" ");
}

export function createTargetForm(store, controller) {
  const kind = createSelect("Kind of target", TARGET_KINDS);
  const power = createElement("input", {
    type: "text",
    autocomplete: "off",
    required: true,
    placeholder: "MW",
    ariaLabel: "Target in MW",
  });
  const renewal = createElement("input", {
    type: "checkbox",
    checked: controller.isRenewalEnabled,
    onchange: () => controller.setRenewal(renewal.checked),
  });
  const outcome = createOutcome();

  function submitForm(event) {
    event.preventDefault();
    let powerMw;
    try {
      powerMw = parsePowerMw(power.value);
    } catch (error) {
      return outcome.showError(`Not posted: ${error.message}`);
    }
    const target = { [kind.value]: powerMw };
    outcome.confirmAction(describeRisks(store, controller, target), "Post anyway", async () => {
      await controller.postTarget(target);
      return `Posted ${formatMw(powerMw)}.`;
    });
  }

  async function stopTarget() {
    await controller.stopTarget();
    return "Stopped. Homes return to their baseline.";
  }

  const form = createElement(
    "form",
    { className: "controls", onsubmit: submitForm },
    kind,
    power,
    createElement("button", { className: "primary" }, "Post target"),
    createButton("Stop", () => outcome.runAction(stopTarget), "danger"),
    createElement("label", {}, renewal, " Renew every 4 s while this tab is open"),
  );
  const heading = createHeading("Post a target", "export is positive");
  return createElement("div", { className: "subsection" }, heading, form, outcome.element);
}
