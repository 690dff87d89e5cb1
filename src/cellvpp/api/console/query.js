// A read that fills one card, and that shows its own failure or age there.

import { convertToWallTimeMs, getMonotonicTimeMs } from "./clock.js";
import { createElement, updateChildren } from "./elements.js";
import { formatTime } from "./format.js";

export const STALE_AGE_MS = 5000;

export class Query {
  #failure = createElement("p", { className: "bad" });
  #content;
  #options;
  #requestCount = 0;
  #dueAtMs = 0;
  #receivedAtMs = Infinity; // of the result that is shown
  #error = null;
  #isReloading = false;

  /** `render` takes the result of `load`, and updates `children`. A failure names `subject`. */
  constructor({ load, render, intervalMs = 0, subject = "Data" }, ...children) {
    this.#options = { load, render, intervalMs, subject };
    this.#content = createElement("div", {}, ...children);
    this.element = createElement("div", {}, this.#failure, this.#content);
  }

  poll() {
    if (getMonotonicTimeMs() >= this.#dueAtMs) this.#fetchResult();
  }

  /** Load now, because the parameters have changed. Answers to earlier requests are dropped. */
  reload() {
    this.#isReloading = true;
    this.renderAge();
    return this.#fetchResult();
  }

  /** Grey the result if its refresh has failed, or is overdue by `STALE_AGE_MS`. */
  renderAge() {
    const { intervalMs, subject } = this.#options;
    let problem = "";
    if (this.#error) {
      problem = `${subject} not available: ${this.#error.message}`;
    } else if (getMonotonicTimeMs() - this.#receivedAtMs > intervalMs + STALE_AGE_MS) {
      problem = `${subject} not updated since ${formatTime(convertToWallTimeMs(this.#receivedAtMs))}.`;
    }
    updateChildren(this.#failure, ...(problem ? [problem] : []));
    this.#content.classList.toggle("outdated", Boolean(problem) || this.#isReloading);
  }

  async #fetchResult() {
    const requestNumber = ++this.#requestCount;
    this.#dueAtMs = Infinity;
    const [{ value, reason: error }] = await Promise.allSettled([this.#options.load()]);
    if (requestNumber !== this.#requestCount) return;
    this.#dueAtMs = error ? 0 : getMonotonicTimeMs() + this.#options.intervalMs;
    [this.#error, this.#isReloading] = [error, false];
    if (!error) this.#receivedAtMs = getMonotonicTimeMs();
    this.renderAge();
    if (!error) this.#options.render(value);
  }
}
