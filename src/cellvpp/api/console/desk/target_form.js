// The desk's form for a target.

import { createOutcome } from "../actions.js";
import {
  createButton,
  createElement,
  createHeading,
  createSelect,
  updateChildren,
} from "../elements.js";
import { formatMw } from "../format.js";
import { parsePowerMw } from "../parse.js";
import { getClientName } from "./reports.js";

const TARGET_KINDS = { export_change_mw: "Export change", net_export_mw: "Net export" };

/** Return why `target` needs a confirmation, or an empty string. */
function describeRisks(store, controller, target) {
  const { capacity } = store;
  const report = controller.getForeignReport();
  const risks = [];
  if (report) risks.push(`The plant is following ${getClientName(report)}.`);
  if (capacity) {
    const changeMw = target.export_change_mw ?? target.net_export_mw - capacity.baseline_mw;
    const offeredMw = changeMw > 0 ? capacity.up_mw : capacity.down_mw;
    if (Math.abs(changeMw) > offeredMw) {
      risks.push(`A change of ${formatMw(changeMw)} exceeds the ${formatMw(offeredMw)} on offer.`);
    }
  } else {
    risks.push("The capacity on offer is unknown.");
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
  const stopProgress = createElement("p", { id: "stop-progress", role: "status" });

  function submitForm(event) {
    event.preventDefault();
    let powerMw;
    try {
      powerMw = parsePowerMw(power.value);
    } catch (error) {
      return outcome.showError(`Not posted: ${error.message}`);
    }
    const target = { [kind.value]: powerMw };
    const risks = describeRisks(store, controller, target);
    const question = risks && `${TARGET_KINDS[kind.value]} ${formatMw(powerMw)}? ${risks}`;
    outcome.confirmAction(question, "Post anyway", async () => {
      await controller.postTarget(target).finally(render);
      return `Posted ${formatMw(powerMw)}.`;
    });
  }

  function render() {
    element.hidden = !store.permissions.includes("dispatch");
    const [text, severity] = controller.stopProgress?.describeProgress() ?? ["", ""];
    stopProgress.className = severity;
    updateChildren(stopProgress, text);
  }

  const stopTarget = () => controller.stopTarget().finally(render);
  const form = createElement(
    "form",
    { className: "controls", onsubmit: submitForm, oninput: outcome.cancelConfirmation },
    kind,
    power,
    createElement("button", { className: "primary" }, "Post target"),
    createButton("Stop", () => outcome.runAction(stopTarget), "danger"),
    createElement("label", {}, renewal, " Renew every 4 s while this tab is open"),
  );
  const heading = createHeading("Post a target", "export is positive");
  const properties = { className: "subsection", hidden: true };
  const element = createElement("div", properties, heading, form, stopProgress, outcome.element);
  return { element, render };
}
