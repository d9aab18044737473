// Periodic refreshes, and the notice that their data is stale.

import { sendRequest } from "./api.js";
import { showError } from "./dom.js";

// With the interval of the most frequent refresh, a hung node shows within 5 s.
const MAX_WAIT_MS = 2500;
const CHECK_INTERVAL_MS = 250;

// For each refresh: its last success, its last error, and since when it has waited for a response.
const polls = [];

function renderStaleness() {
  const now = Date.now();
  const stale = polls.filter((poll) => poll.error || now - (poll.waitTime ?? now) > MAX_WAIT_MS);
  document.body.classList.toggle("stale", stale.length > 0);
  if (stale.length === 0) return showError("error", null);
  const time = new Date(Math.min(...stale.map((poll) => poll.successTime)));
  const cause = stale.find((poll) => poll.error)?.error ?? "the node or its store is slow or down";
  showError("error", `This page is stale since ${time.toISOString().slice(11, 19)} UTC: ${cause}`);
}

setInterval(renderStaleness, CHECK_INTERVAL_MS);

// Runs `refresh` periodically while the page is visible, and returns a function that runs it now.
// `refresh` gets a form of `sendRequest` that throws once a later run has started.
export function startPolling(refresh, intervalMs, handleUnauthorized) {
  const poll = { successTime: Date.now(), error: null, waitTime: null };
  polls.push(poll);
  let [runCount, timer] = [0, null];
  async function run() {
    clearTimeout(timer);
    const runIndex = ++runCount;
    const request = async (...segments) => {
      const response = await sendRequest(segments);
      if (runIndex !== runCount) throw new Error("a later refresh has started");
      poll.waitTime = Date.now();
      return response;
    };
    poll.waitTime = document.hidden ? null : (poll.waitTime ?? Date.now());
    if (document.hidden) return;
    const error = await refresh(request).catch((error) => error);
    if (runIndex !== runCount) return;
    Object.assign(poll, { error: null, waitTime: null });
    if (error?.status === 401) return handleUnauthorized(error);
    if (error) poll.error = error.status ? error.message : "the node is unreachable";
    else poll.successTime = Date.now();
    timer = setTimeout(run, intervalMs);
  }
  return run;
}
