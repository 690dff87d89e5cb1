// Outcomes, confirmations and downloads of a user's actions.

import { createButton, createElement, createNote, createText, createToolbar } from "./elements.js";
import { formatTime } from "./format.js";

export function describeFailure(error) {
  return `${error.isOutcomeUnknown ? "Outcome unknown" : "Refused"}: ${error.message}`;
}

/** Return a failure's text. If an outage caused it, `recoveryText` replaces it afterwards. */
export function createFailureText(error, text, recoveryText = "") {
  const element = createText("bad", text);
  if (error.status >= 500) element.dataset.recoveryText = recoveryText;
  return element;
}

export function showRecovery() {
  for (const element of document.querySelectorAll("[data-recovery-text]")) {
    element.replaceWith(element.dataset.recoveryText);
  }
}

/** Return an element for the outcome of an action. `confirm()` would block a target's renewal. */
export function createOutcome() {
  const element = createElement("div", { className: "outcome", role: "status", tabIndex: -1 });
  let editCount = 0;

  function showContent(...children) {
    if (element.contains(document.activeElement)) element.focus();
    element.replaceChildren(...children);
  }

  /** Show the text that `performAction` returns, or its failure. */
  async function runAction(performAction) {
    // If the page shrank, the second click of a double-click could reach another button.
    element.style.minHeight = element.querySelector("p") ? `${element.offsetHeight}px` : "";
    const [note, time] = [createNote(), formatTime(Date.now())];
    showContent(note);
    note.append("Sending…");
    try {
      const text = await performAction();
      note.replaceChildren(text ? `${time} ${text}` : "");
    } catch (error) {
      const effect = error.isOutcomeUnknown ? "may have been applied" : "was not applied";
      const recoveryText = `${time} This request ${effect}. The cluster now answers again.`;
      const failure = `${time} ${describeFailure(error)}`;
      note.replaceChildren(createFailureText(error, failure, recoveryText));
    }
  }

  /** Run the action at once if `warning` is empty, and otherwise on the button named `label`. */
  function confirmAction(warning, label, performAction) {
    if (!warning) return runAction(performAction);
    const buttons = createToolbar(
      createButton(label, () => runAction(performAction), "primary"),
      createButton("Cancel", showContent),
    );
    showContent(createElement("div", { className: "confirmation" }, warning, buttons));
    buttons.lastChild.focus();
  }

  return {
    element,
    runAction,
    confirmAction,
    // A form calls this on every edit, so that only the values on the screen can be confirmed.
    cancelConfirmation() {
      editCount += 1;
      element.querySelector(".confirmation, .progress")?.remove();
    },
    /** Return a function that returns whether the form is on the screen, with no edit since now. */
    watchEdits() {
      const watchedCount = editCount;
      return () => editCount === watchedCount && element.isConnected;
    },
    /** Show `text` until the next outcome or edit. */
    showProgress: (text) => showContent(createElement("p", { className: "note progress" }, text)),
    showError: (text) => showContent(createElement("p", { className: "bad" }, text)),
  };
}

export function createDownloadButton(api, label, fileName, getPath) {
  const failure = createText("", "");
  const button = createButton(label, async () => {
    button.ariaDisabled = true;
    failure.textContent = "";
    try {
      const href = URL.createObjectURL(await api.download(getPath()));
      createElement("a", { href, download: fileName }).click();
      URL.revokeObjectURL(href);
    } catch (error) {
      failure.append(createFailureText(error, ` Export failed: ${error.message}`));
    }
    button.ariaDisabled = false;
  });
  return createElement("span", {}, button, failure);
}
