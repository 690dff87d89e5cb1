// Posts this console's target and renews it. The cluster follows whichever client posted last, so
// a renewal first reads the newest report, and yields if another client has posted since. With
// `seen_sequence`, the cluster refuses a renewal that another client's post has overtaken.

import { describeFailure } from "../actions.js";
import { sleep } from "../api.js";
import { formatTime } from "../format.js";
import { getClientName, isBaseline } from "./reports.js";
import { StopProgress } from "./stop.js";

const RENEWAL_INTERVAL_MS = 4000;
const READ_TIMEOUT_MS = 2500;
const MAX_SUSPENSION_MS = 12_000;
const REMEMBERED_REQUEST_COUNT = 32;
const STORAGE_KEY = "target";
const ZERO_CHANGE = { export_change_mw: 0 };

export class TargetController {
  // Each load has its own id, because a duplicated tab gets a copy of the session storage.
  clientId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  isRenewalEnabled = true;
  stopProgress = null;
  #interrupted = JSON.parse(sessionStorage.getItem(STORAGE_KEY)); // until it resumes or is replaced
  #requestIds = this.#interrupted?.requestIds ?? []; // the newest, also of earlier loads
  #clientSequence = 0;
  #target = null;
  #supersededSequence = 0; // reports up to this one do not end the renewal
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
    return this.isRenewalEnabled && this.#target !== ZERO_CHANGE ? this.#target : null;
  }

  isOwnReport({ client_id, request_id }) {
    return client_id === this.clientId || this.#requestIds.includes(request_id);
  }

  /** Return the active report if another client has posted it, and it asks for a change. */
  getForeignReport() {
    const report = this.store.getActiveReport();
    return isBaseline(report) || this.isOwnReport(report) ? null : report;
  }

  /** Post `target`. If the cluster refuses it, the previous target goes on being renewed. */
  async postTarget(target) {
    const clientSequence = this.#clientSequence + 1;
    const adoptTarget = (report) => {
      if (clientSequence === this.#clientSequence) this.#setTarget(target, report?.sequence);
    };
    this.stopProgress = this.#interrupted = null;
    this.#pendingPostCount += 1;
    const sent = this.#sendTarget(target);
    // A reload before the answer must not bring back the previous target.
    this.#storeRenewal(this.isRenewalEnabled ? target : null, this.store.reports.at(-1)?.sequence);
    try {
      adoptTarget(await sent);
      this.showNotice("");
    } catch (error) {
      if (error.isOutcomeUnknown) adoptTarget(this.store.reports.at(-1));
      else this.#storeRenewal();
      throw error;
    } finally {
      this.#pendingPostCount -= 1;
    }
  }

  /** End the renewal, and return the plant to its baseline at once. */
  async stopTarget() {
    const [clientSequence, replacedReport] = [this.#clientSequence + 1, this.getForeignReport()];
    this.stopProgress = null;
    this.#setTarget(null);
    const report = await this.#sendTarget(ZERO_CHANGE);
    if (clientSequence !== this.#clientSequence) return;
    this.stopProgress = new StopProgress(this.store, report, replacedReport);
    this.#setTarget(ZERO_CHANGE, report.sequence);
    this.showNotice("");
  }

  setRenewal(isEnabled) {
    const newest = this.store.reports.at(-1);
    const hasExpired =
      newest?.sequence >= this.#supersededSequence && !this.store.getActiveReport();
    this.isRenewalEnabled = isEnabled;
    if (this.renewedTarget && hasExpired) this.#endRenewal("the target has expired");
    this.#setTarget(this.#target, this.#supersededSequence);
    this.#renewTarget();
  }

  /** Continue the renewal that a reload has interrupted. The store must have the reports. */
  resumeRenewal() {
    if (!this.#interrupted?.target) return;
    const { target, sequence, storedAtMs } = this.#interrupted;
    if (Date.now() - storedAtMs > MAX_SUSPENSION_MS) {
      return this.#endRenewal(
        `it could not post for ${MAX_SUSPENSION_MS / 1000} s around a reload`,
      );
    }
    this.#setTarget(target, sequence);
    this.#renewTarget();
  }

  #getDueTarget() {
    if (this.#target !== ZERO_CHANGE) return this.renewedTarget;
    return this.stopProgress?.isPending ? ZERO_CHANGE : null;
  }

  #setTarget(target, supersededSequence = 0) {
    this.#interrupted = null;
    this.#target = target;
    this.#supersededSequence = supersededSequence;
    this.#attemptedAtMs = Date.now();
    this.#timer.postMessage(RENEWAL_INTERVAL_MS);
    this.#storeRenewal();
    this.#clearRenewalFailure();
  }

  #storeRenewal(target = this.renewedTarget, sequence = this.#supersededSequence) {
    const renewal = { target, sequence, storedAtMs: Date.now(), requestIds: this.#requestIds };
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(renewal));
  }

  #clearRenewalFailure() {
    if (this.#hasRenewalFailed) this.showNotice("");
    this.#hasRenewalFailed = false;
  }

  #endRenewal(cause) {
    this.#setTarget(null);
    this.showNotice(`This console has stopped renewing: ${cause}.`);
  }

  #sendTarget(target) {
    this.#clientSequence += 1;
    const body = {
      ...target,
      request_id: `${this.clientId}-${this.#clientSequence}`,
      client_id: this.clientId,
      client_sequence: this.#clientSequence,
    };
    this.#requestIds = [...this.#requestIds, body.request_id].slice(-REMEMBERED_REQUEST_COUNT);
    this.#storeRenewal();
    return this.store.api.post("/v1/dispatches", body);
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

  async #renewTarget() {
    const target = this.#getDueTarget();
    if (!target) return this.#clearRenewalFailure();
    if (Date.now() - this.#attemptedAtMs > MAX_SUSPENSION_MS) {
      return this.#endRenewal("the tab was suspended");
    }
    this.#attemptedAtMs = Date.now();
    try {
      const newest = await this.#readNewestReport();
      if (target !== this.#getDueTarget() || this.#pendingPostCount) return;
      if (newest?.sequence > this.#supersededSequence && !this.isOwnReport(newest)) {
        const time = formatTime(newest.issued_at);
        return this.#endRenewal(`${getClientName(newest)} took control at ${time}`);
      }
      const seenSequence = Math.max(newest?.sequence ?? 0, this.#supersededSequence);
      await this.#sendTarget({ ...target, seen_sequence: seenSequence });
      this.#clearRenewalFailure();
    } catch (error) {
      if (target !== this.#getDueTarget()) return;
      this.#hasRenewalFailed = true;
      this.showNotice(`The renewal failed, and is being retried. ${describeFailure(error)}`);
    }
  }
}
