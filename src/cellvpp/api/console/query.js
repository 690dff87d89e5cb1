// A read that fills one card, and that shows its own failure there.

import { createElement } from "./elements.js";

export class Query {
  #failure = createElement("p", { className: "bad" });
  #content;
  #options;
  #requestCount = 0;
  #dueAtMs = 0;

  /** `render` takes the result of `load`, and updates `children`. A failure names `subject`. */
  constructor({ load, render, intervalMs = 0, subject = "Data" }, ...children) {
    this.#options = { load, render, intervalMs, subject };
    this.#content = createElement("div", {}, ...children);
    this.element = createElement("div", {}, this.#failure, this.#content);
  }

  poll() {
    if (Date.now() >= this.#dueAtMs) this.#fetchResult();
  }

  /** Load now, because the parameters have changed. Answers to earlier requests are dropped. */
  reload() {
    this.#content.classList.add("outdated");
    return this.#fetchResult();
  }

  async #fetchResult() {
    const requestNumber = ++this.#requestCount;
    this.#dueAtMs = Infinity;
    const [{ value, reason: error }] = await Promise.allSettled([this.#options.load()]);
    if (requestNumber !== this.#requestCount) return;
    this.#dueAtMs = error ? 0 : Date.now() + this.#options.intervalMs;
    this.#failure.textContent = error
      ? `${this.#options.subject} not available: ${error.message}`
      : "";
    this.#content.classList.toggle("outdated", Boolean(error));
    if (!error) this.#options.render(value);
  }
}
