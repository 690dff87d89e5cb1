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
import { describeExcess, findRunningBlock } from "./capacity_check.js";
import { TARGET_KINDS, getClientName } from "./reports.js";
import { RESOURCE } from "./resource.js";

/** Return why `target` needs a confirmation: a text by a key that lasts as long as its risk. */
function listRisks(store, foreignReport, target) {
  const risks = new Map();
  if (foreignReport) {
    const client = getClientName(foreignReport);
    risks.set(`client ${client}`, `The plant is following ${client}.`);
  }
  const excess = describeExcess(store.capacity, target, findRunningBlock(store));
  if (excess) risks.set("capacity", excess);
  return risks;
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
    confirmTarget(kind.value, powerMw, store.reports.at(-1));
  }

  /** Ask about the risks as of `shownReport`, and ask again if another has arisen by the answer. */
  function confirmTarget(targetKind, powerMw, shownReport, preface = "") {
    const target = { [targetKind]: powerMw };
    const getRisks = (report) => listRisks(store, controller.getForeignReport(report), target);
    const risks = getRisks(shownReport);
    const isAccepted = (report) => [...getRisks(report).keys()].every((key) => risks.has(key));
    const isFormUnchanged = outcome.watchEdits();
    const confirmAgain = (report) =>
      confirmTarget(targetKind, powerMw, report, "Not posted, because the state has changed. ");
    const question = `${preface}${TARGET_KINDS[targetKind]} ${formatMw(powerMw)}?`;
    const warning = risks.size ? [question, ...risks.values()].join(" ") : "";
    outcome.confirmAction(warning, "Post anyway", async () => {
      const storedReport = store.reports.at(-1);
      const isStoreBehind = shownReport?.sequence > (storedReport?.sequence ?? 0);
      const report = isStoreBehind ? shownReport : storedReport;
      if (!isAccepted(report)) return confirmAgain(report);
      try {
        await controller.postTarget(target, report, isAccepted).finally(render);
      } catch (error) {
        if (error.blockingReport && isFormUnchanged()) return confirmAgain(error.blockingReport);
        throw error;
      }
      return `Posted ${formatMw(powerMw)}.`;
    });
  }

  function render() {
    scope.hidden = store.resourceNames.length < 2 && !store.isTokenLimited;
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
  const scope = createElement("p", { className: "note", hidden: true });
  scope.textContent = `Post and Stop apply only to the resource "${RESOURCE}".`;
  const properties = { className: "subsection", hidden: true };
  const element = createElement("div", properties, heading, scope, form, stopProgress, outcome.element);
  return { element, render };
}
