// The desk's form for a target, and the controls that only a simulation has.

import { createElement, createHeading, createText } from "../elements.js";
import { formatMw } from "../format.js";
import { parsePowerMw } from "../parse.js";

const RENEWAL_INTERVAL_MS = 4000;
const EVENT_LABELS = {
  start_cloud: "Start a cloud",
  kill_head: "Kill a head",
  cut_cells: "Cut cells",
};

async function showOutcome(output, performAction) {
  try {
    output.replaceChildren(await performAction());
  } catch (error) {
    const prefix = error.isOutcomeUnknown ? "Outcome unknown" : "Refused";
    output.replaceChildren(createText("bad", `${prefix}: ${error.message}`));
  }
}

/** Return a function that posts a target, safely retried, and describes its report. */
function createTargetPoster(api) {
  const clientId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  let clientSequence = 0;
  return async (target) => {
    clientSequence += 1;
    const body = {
      ...target,
      request_id: `${clientId}-${clientSequence}`,
      client_id: clientId,
      client_sequence: clientSequence,
    };
    const report = await api.post("/v1/dispatches", body, { isIdempotent: true });
    const [delivered, shortfall] = [report.delivered_mw, report.shortfall_mw].map(formatMw);
    return `Dispatch ${report.sequence}: delivered ${delivered}, shortfall ${shortfall}.`;
  };
}

function createTargetForm(api) {
  const postTarget = createTargetPoster(api);
  // Created now, because the node that serves its script may fail before the first post.
  const renewalTimer = new Worker("/console/timer_worker.js");
  let renewedTarget = null;

  const field = createElement(
    "select",
    { ariaLabel: "Kind of target" },
    new Option("Export change", "export_change_mw"),
    new Option("Net export", "net_export_mw"),
  );
  const power = createElement("input", {
    type: "text",
    autocomplete: "off",
    required: true,
    placeholder: "MW",
    ariaLabel: "Target in MW",
  });
  const renewal = createElement("input", {
    type: "checkbox",
    onchange: () => (renewedTarget = null),
  });
  const output = createElement("p", { className: "note", role: "status" });
  // Apart from `output`, which each renewal overwrites.
  const inputError = createElement("div", { className: "bad", ariaLive: "assertive" });
  const sendTarget = (target) => showOutcome(output, () => postTarget(target));
  renewalTimer.onmessage = () => renewedTarget && sendTarget(renewedTarget);

  function submitForm(event) {
    event.preventDefault();
    let target;
    try {
      target = { [field.value]: parsePowerMw(power.value) };
    } catch (error) {
      inputError.textContent = `Not posted: ${error.message}`;
      return;
    }
    inputError.textContent = "";
    renewedTarget = renewal.checked ? target : null;
    renewalTimer.postMessage(RENEWAL_INTERVAL_MS);
    sendTarget(target);
  }

  const form = createElement(
    "form",
    { className: "controls", onsubmit: submitForm },
    field,
    power,
    createElement("button", { className: "primary" }, "Post target"),
    createElement("label", {}, renewal, " After posting, renew every 4 s"),
  );
  const heading = createHeading("Post a target", "export is positive");
  const children = [heading, form, inputError, output];
  return createElement("div", { className: "subsection", hidden: true }, ...children);
}

function createSimulationPanel(api) {
  const output = createElement("p", { className: "note", role: "status" });
  const startEvent = async (kind) =>
    (await api.post("/v1/simulation/events", { kind }, { isIdempotent: false })).message;
  const buttons = Object.entries(EVENT_LABELS).map(([kind, label]) =>
    createElement("button", { onclick: () => showOutcome(output, () => startEvent(kind)) }, label),
  );
  return createElement(
    "div",
    { className: "subsection", hidden: true },
    createHeading("Simulation"),
    createElement("div", { className: "controls" }, ...buttons),
    output,
  );
}

export function createControls(api) {
  const targetForm = createTargetForm(api);
  const simulationPanel = createSimulationPanel(api);
  return {
    targetForm,
    simulationPanel,
    render({ permissions, isSimulation }) {
      targetForm.hidden = !permissions.includes("dispatch");
      simulationPanel.hidden = !(isSimulation && permissions.includes("operate"));
    },
  };
}
