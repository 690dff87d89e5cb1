// The newest data that the console has, which outlives a failed refresh.

import { getMonotonicTimeMs } from "./clock.js";
import { addResource } from "./desk/resource.js";
import { NameCache } from "./names.js";

const HISTORY_LENGTH = 225; // 15 minutes at one dispatch every 4 s

export const getExpiryMs = (report) => Date.parse(report.issued_at) + 1000 * report.valid_for_s;

export class ClusterStore {
  status = null;
  capacity = null; // of this tab's resource, as are `reports`
  plantCapacity = null; // null for a limited token, as are `feeders` and `model`
  resourceNames = [];
  feeders = null;
  model = null;
  reports = []; // in sequence order
  schedule = null; // only the desk's screen and a Stop read it
  permissions = [];
  operator = "";
  isTokenLimited = false; // to some resources
  isSimulation = false;
  serverTimeMs = 0;
  statusReceivedAtMs = getMonotonicTimeMs();
  dataReceivedAtMs = getMonotonicTimeMs();

  constructor(api) {
    this.api = api;
    this.names = new NameCache(this);
  }

  /** Return whether the dispatcher has answered. */
  async refresh() {
    const overview = await this.api.get(addResource("/v1/overview"));
    this.api.addNodes(overview.status.nodes);
    this.status = overview.status;
    this.permissions = overview.permissions;
    this.operator = overview.operator;
    this.isTokenLimited = overview.is_token_limited ?? false;
    this.isSimulation = overview.is_simulation;
    this.serverTimeMs = Date.parse(overview.created_at);
    this.statusReceivedAtMs = getMonotonicTimeMs();
    const { capacity, plant_capacity: plantCapacity, feeders, model, reports } = overview;
    this.resourceNames = overview.resources?.resources.map(({ name }) => name) ?? this.resourceNames;
    const hasPlantViews = plantCapacity && feeders && model;
    if (!(capacity && reports && (hasPlantViews || this.isTokenLimited))) {
      this.api.rotateNodes();
      return false;
    }
    await this.#mergeReports(reports);
    Object.assign(this, { capacity, plantCapacity, feeders, model });
    this.dataReceivedAtMs = getMonotonicTimeMs();
    return true;
  }

  /** A slow answer must not replace a newer one. */
  updateSchedule(schedule) {
    if (!(this.schedule?.version > schedule.version)) this.schedule = schedule;
  }

  /** Return the newest report, unless its target has expired. */
  getActiveReport() {
    const report = this.reports.at(-1);
    return report && getExpiryMs(report) >= this.serverTimeMs ? report : null;
  }

  /** Merge a descending page of the newest reports. Load the history if it leaves a gap. */
  async #mergeReports({ dispatches, next_cursor }) {
    const oldestSequence = dispatches.at(-1)?.sequence;
    const overlapIndex = this.reports.findIndex((report) => report.sequence === oldestSequence);
    if (overlapIndex < 0 && next_cursor !== null) {
      const path = `/v1/dispatches?descending=true&limit=${HISTORY_LENGTH}`;
      ({ dispatches } = await this.api.get(addResource(path)));
    }
    const older = this.reports.slice(0, Math.max(overlapIndex, 0));
    this.reports = [...older, ...dispatches.reverse()].slice(-HISTORY_LENGTH);
  }
}
