// The clock for ages and deadlines. `Date.now()` can step backwards, and `performance.now()` can
// stop while the computer sleeps, so this follows the first and bridges its backward steps.

let previous = { wallMs: Date.now(), uptimeMs: performance.now() };
let offsetMs = 0; // of the monotonic time from the wall time

export function getMonotonicTimeMs() {
  const current = { wallMs: Date.now(), uptimeMs: performance.now() };
  if (current.wallMs < previous.wallMs) {
    offsetMs += previous.wallMs - current.wallMs + current.uptimeMs - previous.uptimeMs;
  }
  previous = current;
  return current.wallMs + offsetMs;
}

export const convertToWallTimeMs = (monotonicMs) => monotonicMs - offsetMs;

/** Convert a wall time that the previous load of the page saved at the wall time `savedAtMs`. */
export function convertSavedTimeMs(wallMs, savedAtMs) {
  const nowMs = getMonotonicTimeMs();
  const elapsedMs = convertToWallTimeMs(nowMs) - savedAtMs;
  // After a backward step between the loads, this load's age is the best measure of that interval.
  return nowMs + wallMs - savedAtMs - (elapsedMs < 0 ? performance.now() : elapsedMs);
}
