// Compares a block, or a target on top of the running block, with the capacity on offer.

import { formatMw } from "../format.js";

export const getEndMs = (block) => Date.parse(block.starts_at) + 1000 * block.duration_s;

const computeChangeMw = (terms, capacity) =>
  terms.export_change_mw ?? terms.net_export_mw - capacity.baseline_mw;

export function findRunningBlock({ schedule, serverTimeMs }) {
  const isRunning = (block) =>
    Date.parse(block.starts_at) <= serverTimeMs && serverTimeMs < getEndMs(block);
  return schedule?.is_confirmed ? schedule.blocks.find(isRunning) : undefined;
}

/** Return a warning, or "". A posted change adds to `block`, and a net export replaces it. */
export function describeExcess(capacity, target, block) {
  if (!capacity) return "The capacity on offer is unknown.";
  const blockMw = block && target?.net_export_mw == null ? computeChangeMw(block, capacity) : 0;
  const changeMw = blockMw + (target ? computeChangeMw(target, capacity) : 0);
  const direction = changeMw > 0 ? "up" : "down";
  // Polled homes serve only the block.
  const polledMw = Math.min(capacity[`polled_${direction}_mw`], Math.sign(changeMw) * blockMw);
  const offeredMw = capacity[`${direction}_mw`] + Math.max(polledMw, 0);
  if (Math.abs(changeMw) <= offeredMw) return "";
  const subject = target && blockMw ? "With the running block, a" : "A";
  return `${subject} change of ${formatMw(changeMw)} exceeds the ${formatMw(offeredMw)} on offer.`;
}
