// The causes of a shortfall.

const MIN_LISTED_FRACTION = 0.01;

export const SHORTFALL_CAUSES = {
  capacity: { color: "amber", meaning: "homes cannot do more inside their envelopes" },
  stale: { color: "teal", meaning: "an offer or a lease was out of date" },
  unreachable: { color: "red", meaning: "cells or homes are cut off" },
  no_quorum: { color: "purple", meaning: "a group has no head, or could not commit" },
  unconfirmed: { color: "grey", meaning: "power may have moved, but no home confirmed it" },
  overload: { color: "blue", meaning: "a node is too busy to raise its homes' limits" },
  reserve: { color: "green", meaning: "batteries keep the schedule's energy reserve" },
};

/** Return the causes of the report's shortfall, the largest first. */
export function listCauses({ shortfall_by_cause_mw, shortfall_mw }) {
  return Object.entries(shortfall_by_cause_mw)
    .filter(([, powerMw]) => powerMw > MIN_LISTED_FRACTION * shortfall_mw)
    .sort(([, leftMw], [, rightMw]) => rightMw - leftMw)
    .map(([cause]) => cause);
}
