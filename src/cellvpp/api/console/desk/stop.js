// The progress of a Stop, which is complete only once the meters show it.

import { formatDateTime, formatMw, formatTime } from "../format.js";
import { getExpiryMs } from "../store.js";
import {
  MIN_METERED_FRACTION,
  computeToleranceMw,
  estimatePlantChangeMw,
  formatMeteredChange,
  getClientName,
  getMeteredMw,
  isBaseline,
} from "./reports.js";

const METERING_TIMEOUT_MS = 60_000;

export class StopProgress {
  /**
   * `report` is that of the first change of 0 MW with no block to cancel. `replacedReport` is
   * another client's, if any.
   */
  constructor(store, report, replacedReport) {
    Object.assign(this, { store, report, replacedReport });
  }

  /**
   * The change of 0 MW is posted again while this is true. Only a report is metered, and polled
   * homes keep a cancelled block until they poll.
   */
  get isPending() {
    const held = this.#listOwnReports().findLast((report) => this.#hasHeldBlock(report));
    const elapsedMs = this.store.serverTimeMs - Date.parse((held ?? this.report).issued_at);
    return elapsedMs < METERING_TIMEOUT_MS && !this.#findSettledReport() && !this.#findBlockReport();
  }

  /** Return `[text, severity]`. */
  describeProgress() {
    const { store } = this;
    if (store.reports[0]?.sequence > this.report.sequence) return ["", ""]; // no evidence is left
    if (this.#findBlockReport()) {
      const start = store.getActiveReport()?.block_starts_at;
      return start ? [`Running again: the block from ${formatTime(start)}.`, "warning"] : ["", ""];
    }
    const [text, severity] = this.#describePlant();
    const next = store.schedule?.is_confirmed && store.schedule.blocks[0];
    if (!(text && next)) return [text, severity];
    const notice = `A scheduled block runs from ${formatDateTime(next.starts_at)}.`;
    return [`${text} ${notice}`, severity === "bad" ? severity : "warning"];
  }

  #describePlant() {
    const { store, replacedReport } = this;
    const settled = this.#findSettledReport();
    const foreignReports = this.#listReports().filter((report) => this.#isForeign(report));
    if (foreignReports.length) {
      const foreign = foreignReports.at(-1);
      if (isBaseline(foreign) || getExpiryMs(foreign) < store.serverTimeMs) return ["", ""];
      const [client, time] = [getClientName(foreign), formatTime(foreign.issued_at)];
      // A script may use a new client id for each renewal.
      const mayBeRenewal =
        replacedReport && Date.parse(foreignReports[0].issued_at) <= getExpiryMs(this.report);
      if (settled && !mayBeRenewal) {
        return [`Running again: after the Stop, ${client} posted a target at ${time}.`, ""];
      }
      return [`Not stopped: ${client} posted a target at ${time}. Stop that client.`, "bad"];
    }
    if (replacedReport && store.serverTimeMs <= getExpiryMs(replacedReport)) {
      return [`Stopping, unless ${getClientName(replacedReport)} posts again.`, "warning"];
    }
    const newest = this.#listOwnReports().at(-1);
    if (newest && this.#hasHeldBlock(newest)) {
      const power = formatMw(newest.capped_mw);
      return [`Stopping: polled homes keep a block of ${power} until their next poll.`, "warning"];
    }
    const metered = settled ?? this.#listMeteredReports().at(-1);
    const reading = metered
      ? `the metered change was ${formatMeteredChange(metered, store.capacity)} after ${formatTime(metered.issued_at)}.`
      : "no meter has answered.";
    if (settled) return [`Stopped: ${reading}`, "good"];
    return [`${this.isPending ? "Stopping" : "The target has ended"}: ${reading}`, "warning"];
  }

  #listReports() {
    return this.store.reports.filter(({ sequence }) => sequence >= this.report.sequence);
  }

  #findBlockReport() {
    return this.#listReports().find((report) => report.block_starts_at);
  }

  #isForeign({ client_id, is_scheduled }) {
    return !is_scheduled && client_id !== this.report.client_id;
  }

  #listOwnReports() {
    return this.#listReports().filter((report) => !this.#isForeign(report));
  }

  #listMeteredReports() {
    return this.#listOwnReports().filter((report) => getMeteredMw(report) !== null);
  }

  #hasHeldBlock(report) {
    // Without a commitment, held terms are those of a later block.
    if (!report.committed_until) return false;
    return Math.abs(report.capped_mw) > computeToleranceMw(report, this.store.capacity);
  }

  /**
   * Return the first report whose metered change is zero. A reading can be older than a block, so
   * the report must also have no overshoot and no held block.
   */
  #findSettledReport() {
    const { capacity } = this.store;
    const held = this.#listOwnReports().findLast((report) => this.#hasHeldBlock(report));
    return this.#listMeteredReports().find((report) => {
      if (report.sequence <= held?.sequence) return false;
      if (report.metered_home_fraction < MIN_METERED_FRACTION) return false;
      const changeMw = Math.abs(estimatePlantChangeMw(report, capacity));
      return Math.max(changeMw, report.overshoot_mw) <= computeToleranceMw(report, capacity);
    });
  }
}
