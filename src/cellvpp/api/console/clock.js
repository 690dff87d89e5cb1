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

/** A new load of the page starts with an offset of 0, so it takes a wall time as it is. */
export const convertToWallTimeMs = (monotonicMs) => monotonicMs - offsetMs;
