// Posts this console's target and renews it. The cluster follows whichever client posted last, so
// a renewal first reads the newest report, and yields if another client has posted since. With
// `seen_sequence`, the cluster refuses a post that another client's post has overtaken. A target
// that has expired is never renewed.

import { describeFailure } from "../actions.js";
import { sleep } from "../api.js";
import { convertSavedTimeMs, convertToWallTimeMs, getMonotonicTimeMs } from "../clock.js";
import { formatTime } from "../format.js";
import { getExpiryMs } from "../store.js";
import { transferState } from "./reload_state.js";
import { SCHEDULE_PATH, getClientName, isBaseline } from "./reports.js";
import { RESOURCE, addResource } from "./resource.js";
import { StopProgress } from "./stop.js";

const RENEWAL_INTERVAL_MS = 4000;
const READ_TIMEOUT_MS = 2500;
const MAX_SUSPENSION_MS = 12_000;
const STOP_RETRY_DELAY_MS = 500;
const POST_ATTEMPT_COUNT = 3;
const REMEMBERED_REQUEST_COUNT = 32;
const RENEWAL_SETTING_KEY = "isRenewalEnabled";
const ZERO_CHANGE = { export_change_mw: 0 };

export class TargetController {
  // Each load has its own id, because a duplicated tab gets a copy of the session storage.
  #loadId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  isRenewalEnabled = sessionStorage.getItem(RENEWAL_SETTING_KEY) !== "false";
  stopProgress = null;
  #interrupted = transferState(() => this.#getReloadState()); // until it resumes or is replaced
  #requestIds = this.#interrupted?.requestIds ?? []; // the newest, also of earlier loads
  #clientSequence = 0;
  #acceptedSequence = 0; // of this load's newest report, which the store may still lack
  #commandCount = 0; // a post, a Stop or a cancellation ends the command before it
  #target = null;
  #supersededSequence = 0; // reports up to this one do not end the renewal
  #expiresAtMs = 0; // of `#target`, by the monotonic clock; only a successful post extends it
  #attemptedAtMs = 0;
  #pendingPost = null; // `{ target, sequence, expiresAtMs }` of a post that has no answer yet
  #pendingStop = null; // `{ isStop, expiresAtMs }` of a Stop that the cluster has not confirmed
  #isRetryShown = false;
  // Created now, because the node that serves its script may fail before the first post.
  #timer = new Worker("/console/desk/timer_worker.js");

  constructor(store, showNotice) {
    this.store = store;
    this.showNotice = showNotice;
    if (this.#interrupted) {
      const { expiresAtMs = 0, savedAtMs = 0 } = this.#interrupted;
      this.#interrupted.expiresAtMs = convertSavedTimeMs(expiresAtMs, savedAtMs);
    }
    this.#timer.onmessage = () => this.#renewTarget();
    addEventListener("beforeunload", (event) => {
      if (this.renewedTarget || this.isStopPending) event.preventDefault();
    });
  }

  /** Other desks show this, so it names the person of a personal token. */
  get clientId() {
    return this.store.operator ? `${this.store.operator} (${this.#loadId})` : this.#loadId;
  }

  get isStopPending() {
    return this.#pendingStop !== null;
  }

  get renewedTarget() {
    return this.isRenewalEnabled && this.#target !== ZERO_CHANGE ? this.#target : null;
  }

  /** A scheduled target repeats the newest post, so it takes control from no client. */
  isOwnReport({ client_id, request_id, is_scheduled }) {
    if (is_scheduled) return true;
    return client_id === this.clientId || this.#requestIds.includes(request_id);
  }

  /** Return `report` if it is active, another client has posted it, and it asks for a change. */
  getForeignReport(report = this.store.reports.at(-1)) {
    if (isBaseline(report) || this.isOwnReport(report)) return null;
    return getExpiryMs(report) >= this.store.serverTimeMs ? report : null;
  }

  /**
   * Post `target`, unless `mayReplace(report)` is false for a report after `newestReport`. That one
   * is then the error's `blockingReport`. After a refusal, the previous target is still renewed.
   */
  async postTarget(target, newestReport, mayReplace) {
    const commandNumber = this.#startCommand();
    const sequence = Math.max(newestReport?.sequence ?? 0, this.#acceptedSequence);
    const post = { target, sequence, expiresAtMs: getMonotonicTimeMs() + MAX_SUSPENSION_MS };
    const isCurrent = () => commandNumber === this.#commandCount;
    this.#pendingPost = post;
    try {
      for (let attemptNumber = 1; ; attemptNumber += 1) {
        try {
          const sent = await this.#sendTarget({ ...target, seen_sequence: post.sequence });
          if (!isCurrent()) return;
          return this.#setTarget(target, sent.report.sequence, sent.expiresAtMs);
        } catch (error) {
          if (error.isOutcomeUnknown && isCurrent()) {
            this.#setTarget(target, post.sequence, post.expiresAtMs);
          }
          if (error.status !== 409 || attemptNumber === POST_ATTEMPT_COUNT) throw error;
          const newest = await this.#readNewestReport();
          if (!isCurrent() || !(newest?.sequence > post.sequence)) throw error;
          if (!mayReplace(newest)) throw Object.assign(error, { blockingReport: newest });
          if (getMonotonicTimeMs() > post.expiresAtMs) throw error;
          post.sequence = newest.sequence;
        }
      }
    } finally {
      if (isCurrent()) this.#pendingPost = null;
    }
  }

  /** End the renewal and the running block, and return the plant to its baseline at once. */
  async stopTarget(deadlineMs = getMonotonicTimeMs() + MAX_SUSPENSION_MS) {
    const commandNumber = this.#startCommand();
    // Its client may post again, also if a later report, such as an earlier Stop, has replaced it.
    const replacedReport = this.store.reports.findLast((report) => this.getForeignReport(report));
    this.#setTarget(null);
    const isCurrent = () => commandNumber === this.#commandCount;
    const stop = (this.#pendingStop = { isStop: true, expiresAtMs: deadlineMs });
    const sent = await this.#sendStop(stop, isCurrent).finally(() => {
      if (this.#pendingStop === stop) this.#pendingStop = null;
    });
    if (!isCurrent()) return this.#clearRetry();
    const { report, expiresAtMs } = sent;
    this.stopProgress = new StopProgress(this.store, report, replacedReport);
    this.#setTarget(ZERO_CHANGE, report.sequence, expiresAtMs);
  }

  /** Send nothing more for the commands so far. The notice names `cause`. */
  cancelCommands(cause) {
    const wasRenewing = this.isRenewalEnabled && this.#getReloadState().target;
    this.#startCommand();
    this.#pendingStop = null;
    this.#acceptedSequence = 0;
    if (wasRenewing) this.#endRenewal(cause);
    else this.#setTarget(null);
  }

  setRenewal(isEnabled) {
    this.isRenewalEnabled = isEnabled;
    sessionStorage.setItem(RENEWAL_SETTING_KEY, isEnabled);
    if (this.#interrupted) return;
    this.#setTarget(this.#target, this.#supersededSequence, this.#expiresAtMs);
    this.#renewTarget();
  }

  /** Continue the renewal or Stop that a reload has interrupted. The store must have the reports. */
  resumeRenewal() {
    if (this.#interrupted?.isStop) return this.#resumeStop(this.#interrupted.expiresAtMs);
    if (!this.#interrupted?.target) return;
    const { target, sequence, expiresAtMs } = this.#interrupted;
    this.#setTarget(target, sequence, expiresAtMs);
    this.#renewTarget();
  }

  /** After `deadlineMs`, it could end a target or a block that has followed the Stop. */
  #resumeStop(deadlineMs) {
    const showFailure = (cause) => this.showNotice(`The Stop may not have taken effect. ${cause}`);
    if (getMonotonicTimeMs() < deadlineMs) {
      return this.stopTarget(deadlineMs).catch((error) => showFailure(describeFailure(error)));
    }
    this.#interrupted = null;
    showFailure("The page was reloaded before the answer. Press Stop again.");
  }

  /**
   * Retry through an outage, until every target from before the Stop has expired. A later post
   * replaces the change of 0 MW, but it would add to the block, so the cancellation continues.
   */
  async #sendStop(stop, isCurrent) {
    const isPending = () => this.#pendingStop === stop;
    while (isPending()) {
      try {
        const sent = isCurrent() && (await this.#sendTarget(ZERO_CHANGE));
        await this.#cancelBlock(isPending);
        const hadBlock = isCurrent() && sent.report.block_starts_at;
        return hadBlock ? await this.#sendTarget(ZERO_CHANGE) : sent;
      } catch (error) {
        if (!isPending() || (error.status < 500 && ![409, 429].includes(error.status))) throw error;
        this.#showRetry("Stop", error);
        await sleep(STOP_RETRY_DELAY_MS);
        if (getMonotonicTimeMs() < stop.expiresAtMs) continue;
        if (isPending()) this.#clearRetry();
        throw error;
      }
    }
  }

  /**
   * A posted change is added to the running block, so a change of 0 does not end that. Only the
   * cluster knows whether a block has started.
   */
  async #cancelBlock(isPending) {
    const { store } = this;
    let schedule = await store.api.getFresh(SCHEDULE_PATH);
    if (schedule.blocks.length && isPending()) {
      const path = `${SCHEDULE_PATH}/cancel?read_version=${schedule.version}`;
      schedule = await store.api.sendOnce("POST", path, {});
    }
    store.updateSchedule(schedule);
  }

  #startCommand() {
    this.stopProgress = this.#interrupted = this.#pendingPost = null;
    return ++this.#commandCount;
  }

  /** A reload before the answer to a post must not bring back the previous target. */
  #getReloadState() {
    const held = {
      target: this.#target === ZERO_CHANGE ? null : this.#target,
      sequence: this.#supersededSequence,
      expiresAtMs: this.#expiresAtMs,
    };
    const state = this.#pendingPost ?? this.#pendingStop ?? this.#interrupted ?? held;
    const savedAtMs = convertToWallTimeMs(getMonotonicTimeMs());
    const expiresAtMs = convertToWallTimeMs(state.expiresAtMs ?? 0);
    return { ...state, expiresAtMs, savedAtMs, requestIds: this.#requestIds };
  }

  #getDueTarget() {
    if (this.#target !== ZERO_CHANGE) return this.renewedTarget;
    return this.stopProgress?.isPending ? ZERO_CHANGE : null;
  }

  #setTarget(target, supersededSequence = 0, expiresAtMs = 0) {
    this.#interrupted = null;
    this.#target = target;
    this.#supersededSequence = supersededSequence;
    this.#expiresAtMs = expiresAtMs;
    this.#attemptedAtMs = getMonotonicTimeMs();
    this.#timer.postMessage(RENEWAL_INTERVAL_MS);
    this.#clearRetry();
    if (target) this.showNotice(""); // every notice is about an earlier target
  }

  #showRetry(subject, error) {
    this.#isRetryShown = true;
    this.showNotice(`The ${subject} failed, and is being retried. ${describeFailure(error)}`);
  }

  #clearRetry() {
    if (this.#isRetryShown) this.showNotice("");
    this.#isRetryShown = false;
  }

  #endRenewal(cause) {
    this.#setTarget(null);
    this.showNotice(`This console has stopped renewing: ${cause}.`);
  }

  async #sendTarget(target) {
    this.#clientSequence += 1;
    const body = {
      ...target,
      resource: RESOURCE,
      request_id: `${this.#loadId}-${this.#clientSequence}`,
      client_id: this.clientId,
      client_sequence: this.#clientSequence,
    };
    this.#requestIds = [...this.#requestIds, body.request_id].slice(-REMEMBERED_REQUEST_COUNT);
    const sentAtMs = getMonotonicTimeMs();
    const report = await this.store.api.post("/v1/dispatches", body);
    this.#acceptedSequence = report.sequence;
    return { report, expiresAtMs: sentAtMs + 1000 * report.valid_for_s };
  }

  /** A slow or refused read must not let the target expire, so the store is the fallback. */
  #readNewestReport() {
    const getStoredReport = () => this.store.reports.at(-1);
    const page = this.store.api.getFresh(addResource("/v1/dispatches?descending=true&limit=1"));
    return Promise.race([
      page.then(({ dispatches }) => dispatches[0], getStoredReport),
      sleep(READ_TIMEOUT_MS).then(getStoredReport),
    ]);
  }

  async #renewTarget() {
    const target = this.#getDueTarget();
    if (!target) return this.#target && this.#clearRetry(); // a Stop may be retrying
    if (getMonotonicTimeMs() - this.#attemptedAtMs > MAX_SUSPENSION_MS) {
      return this.#endRenewal("the tab was suspended");
    }
    this.#attemptedAtMs = getMonotonicTimeMs();
    try {
      const newest = await this.#readNewestReport();
      if (target !== this.#getDueTarget() || this.#pendingPost) return;
      if (newest?.sequence > this.#supersededSequence && !this.isOwnReport(newest)) {
        const time = formatTime(newest.issued_at);
        return this.#endRenewal(`${getClientName(newest)} took control at ${time}`);
      }
      if (getMonotonicTimeMs() > this.#expiresAtMs) {
        const time = formatTime(convertToWallTimeMs(this.#expiresAtMs));
        return this.#endRenewal(`the target expired at ${time}`);
      }
      const seenSequence = Math.max(newest?.sequence ?? 0, this.#supersededSequence);
      const { expiresAtMs } = await this.#sendTarget({ ...target, seen_sequence: seenSequence });
      if (target === this.#target) this.#expiresAtMs = Math.max(this.#expiresAtMs, expiresAtMs);
      this.#clearRetry();
    } catch (error) {
      if (target !== this.#getDueTarget()) return;
      this.#showRetry("renewal", error);
    }
  }
}
