// Posts this console's target and renews it. The cluster follows whichever client posted last, so
// a renewal first reads the newest report, and yields if another client has posted since.

import { describeFailure } from "../actions.js";
import { sleep } from "../api.js";
import { formatTime } from "../format.js";
import { getExpiryMs } from "../store.js";

const RENEWAL_INTERVAL_MS = 4000;
const READ_TIMEOUT_MS = 2500;
const MAX_SUSPENSION_MS = 12_000;
const STORAGE_KEY = "renewal";

export const getClientName = (report) => report.client_id || "an unnamed client";

export class TargetController {
  clientId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  isRenewalEnabled = true;
  #clientSequence = 0;
  #target = null;
  #supersededSequence = 0; // reports up to this one do not end the renewal
  #expiryMs = 0;
  #attemptedAtMs = 0;
  #pendingPostCount = 0;
  #hasRenewalFailed = false;
  // Created now, because the node that serves its script may fail before the first post.
  #timer = new Worker("/console/desk/timer_worker.js");

  constructor(store, showNotice) {
    this.store = store;
    this.showNotice = showNotice;
    this.#timer.onmessage = () => this.#renewTarget();
    addEventListener("beforeunload", (event) => this.renewedTarget && event.preventDefault());
  }

  get renewedTarget() {
    return this.isRenewalEnabled ? this.#target : null;
  }

  /** Post `target`. If the cluster refuses it, the previous target goes on being renewed. */
  async postTarget(target) {
    const clientSequence = this.#clientSequence + 1;
    const adoptTarget = (report) => {
      if (clientSequence === this.#clientSequence) this.#setTarget(target, report?.sequence);
    };
    this.#pendingPostCount += 1;
    try {
      adoptTarget(await this.#sendTarget(target));
      this.showNotice("");
    } catch (error) {
      if (error.isOutcomeUnknown) adoptTarget(this.store.reports.at(-1));
      throw error;
    } finally {
      this.#pendingPostCount -= 1;
    }
  }

  /** End the renewal, and return the plant to its baseline at once. */
  async stopTarget() {
    this.#setTarget(null);
    await this.#sendTarget({ export_change_mw: 0 });
    this.showNotice("");
  }

  setRenewal(isEnabled) {
    const newest = this.store.reports.at(-1);
    const hasExpired =
      newest?.sequence >= this.#supersededSequence && !this.store.getActiveReport();
    if (isEnabled && this.#target && hasExpired) this.#endRenewal("the target has expired");
    this.isRenewalEnabled = isEnabled;
    this.#setTarget(this.#target, this.#supersededSequence);
    this.#renewTarget();
  }

  /** Continue the renewal that a reload has interrupted, if its target is still in force. */
  resumeRenewal() {
    const stored = JSON.parse(sessionStorage.getItem(STORAGE_KEY));
    if (!stored) return;
    if (!this.store.capacity || this.store.serverTimeMs > stored.expiryMs) {
      return this.#endRenewal("the target expired while this page was not loaded");
    }
    this.#setTarget(stored.target, stored.sequence);
    this.#renewTarget(stored.clientId);
  }

  #setTarget(target, supersededSequence = 0) {
    this.#target = target;
    this.#supersededSequence = supersededSequence;
    this.#attemptedAtMs = Date.now();
    this.#timer.postMessage(RENEWAL_INTERVAL_MS);
    this.#storeRenewal();
  }

  #storeRenewal() {
    const { clientId, renewedTarget: target } = this;
    const renewal = {
      clientId,
      target,
      sequence: this.#supersededSequence,
      expiryMs: this.#expiryMs,
    };
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(target && renewal));
  }

  #endRenewal(cause) {
    this.#setTarget(null);
    this.showNotice(`This console has stopped renewing: ${cause}.`);
  }

  async #sendTarget(target) {
    this.#clientSequence += 1;
    const body = {
      ...target,
      request_id: `${this.clientId}-${this.#clientSequence}`,
      client_id: this.clientId,
      client_sequence: this.#clientSequence,
    };
    const report = await this.store.api.post("/v1/dispatches", body);
    this.#expiryMs = getExpiryMs(report);
    this.#storeRenewal();
    return report;
  }

  /** A slow or refused read must not let the target expire, so the store is the fallback. */
  #readNewestReport() {
    const getStoredReport = () => this.store.reports.at(-1);
    const page = this.store.api.getFresh("/v1/dispatches?descending=true&limit=1");
    return Promise.race([
      page.then(({ dispatches }) => dispatches[0], getStoredReport),
      sleep(READ_TIMEOUT_MS).then(getStoredReport),
    ]);
  }

  async #renewTarget(ownClientId = this.clientId) {
    const target = this.renewedTarget;
    if (!target) return;
    if (Date.now() - this.#attemptedAtMs > MAX_SUSPENSION_MS) {
      return this.#endRenewal("the tab was suspended");
    }
    this.#attemptedAtMs = Date.now();
    try {
      const newest = await this.#readNewestReport();
      if (target !== this.renewedTarget || this.#pendingPostCount) return;
      if (newest?.sequence > this.#supersededSequence && newest.client_id !== ownClientId) {
        const time = formatTime(newest.issued_at);
        return this.#endRenewal(`${getClientName(newest)} took control at ${time}`);
      }
      await this.#sendTarget(target);
      if (this.#hasRenewalFailed) this.showNotice("");
      this.#hasRenewalFailed = false;
    } catch (error) {
      if (target !== this.renewedTarget) return;
      this.#hasRenewalFailed = true;
      this.showNotice(`The renewal failed, and is being retried. ${describeFailure(error)}`);
    }
  }
}
