// Outcomes, confirmations and downloads of a user's actions.

import { createButton, createElement, createText, createToolbar } from "./elements.js";

export function describeFailure(error) {
  return `${error.isOutcomeUnknown ? "Outcome unknown" : "Refused"}: ${error.message}`;
}

/** Return an element for the outcome of an action. `confirm()` would block a target's renewal. */
export function createOutcome() {
  const element = createElement("div", { className: "outcome", role: "status" });
  const showText = (className, text) =>
    element.replaceChildren(createElement("p", { className }, text));

  /** Show the text that `performAction` returns, or its failure. */
  async function runAction(performAction) {
    // If the page shrank, the second click of a double-click could reach another button.
    element.style.minHeight = element.querySelector("p") ? `${element.offsetHeight}px` : "";
    element.replaceChildren(createElement("p", {}));
    try {
      showText("note", (await performAction()) ?? "");
    } catch (error) {
      showText("bad", describeFailure(error));
    }
  }

  /** Run the action at once if `warning` is empty, and otherwise on the button named `label`. */
  function confirmAction(warning, label, performAction) {
    if (!warning) return runAction(performAction);
    const buttons = createToolbar(
      createButton(label, () => runAction(performAction), "primary"),
      createButton("Cancel", () => element.replaceChildren()),
    );
    element.replaceChildren(createElement("div", { className: "confirmation" }, warning, buttons));
    buttons.lastChild.focus();
  }

  return { element, runAction, confirmAction, showError: (text) => showText("bad", text) };
}

export function createDownloadButton(api, label, fileName, getPath) {
  const failure = createText("bad", "");
  const button = createButton(label, async () => {
    button.disabled = true;
    failure.textContent = "";
    try {
      const href = URL.createObjectURL(await api.download(getPath()));
      createElement("a", { href, download: fileName }).click();
      URL.revokeObjectURL(href);
    } catch (error) {
      failure.textContent = ` Export failed: ${error.message}`;
    }
    button.disabled = false;
  });
  return createElement("span", {}, button, failure);
}
