// An interval timer. Browsers throttle the timers of a hidden tab, but not those of its workers.
// Each message restarts it with that interval in milliseconds.

let timer;

addEventListener("message", ({ data: intervalMs }) => {
  clearInterval(timer);
  timer = setInterval(() => postMessage(null), intervalMs);
});
