// A service answers from its cache even while the cluster is down. Only a fresh lookup tells.
import { call } from "./service.js";

// After this long without a new run, the page asks whether the cluster can still finish one.
const QUIET_MS = 4000;
const WAIT_MS = 3000;

const watches = [];

function show() {
  document.getElementById("stale").textContent = watches
    .map((watch) => watch.warning)
    .filter(Boolean)
    .join(" ");
}

// Watches one space. `lookup` gives a cheap fresh request, or nothing while the page shows nothing
// of that space. Returns the function to call at each of its new runs.
export function watchRuns(lookup, warning) {
  const watch = { seenAt: 0, warning: "" };
  watches.push(watch);
  function noteFresh() {
    Object.assign(watch, { seenAt: performance.now(), warning: "" });
    show();
  }
  async function look() {
    const target = lookup();
    if (!target) watch.warning = "";
    else if (!document.hidden && performance.now() - watch.seenAt > QUIET_MS) {
      await call(`${target}&wait_ms=${WAIT_MS}`).then(noteFresh, (error) => {
        if (error.cause === 503) watch.warning = warning();
      });
    }
    show();
    setTimeout(look, QUIET_MS / 4);
  }
  setTimeout(look);
  return noteFresh;
}
