// Repeats a refresh, and says when the page no longer shows the node's present state.

import { hasToken, UnauthorizedError } from "./api.js";
import { findElement } from "./dom.js";
import { formatError } from "./format.js";

const MIN_DELAY_MS = 1000;
const MAX_DELAY_MS = 60_000;
/** The delay after a refresh, as a multiple of its duration. It bounds the load on a station of a large fleet. */
const DELAY_FACTOR = 20;

/** @type {Map<string, string>} By the name of the refresh that is failing. */
const failures = new Map();

/**
 * @param {string} name
 * @param {string} [reason] Absent if the refresh works.
 */
function recordFailure(name, reason) {
  if (reason) failures.set(name, reason);
  else failures.delete(name);
  const [firstReason] = failures.values();
  findElement("#stale").textContent = firstReason ? `This view is stale: ${firstReason}` : "";
}

/**
 * Calls `refresh` for ever, while the tab is visible and signed in.
 * @param {string} name Names what it refreshes.
 * @param {() => Promise<void>} refresh
 * @param {{overdueMs: number, maxDelayMs?: number}} timing A call that lasts `overdueMs` marks the view as stale.
 */
export async function pollNode(name, refresh, { overdueMs, maxDelayMs = MAX_DELAY_MS }) {
  for (;;) {
    let delayMs = 0;
    if (hasToken() && !document.hidden) {
      const startMs = performance.now();
      const reason = `the node has not sent ${name} for over ${overdueMs / 1000} s.`;
      const timer = setTimeout(() => recordFailure(name, reason), overdueMs);
      try {
        await refresh();
        recordFailure(name);
        const durationMs = performance.now() - startMs;
        // An overdue call measured an outage, not the cost of a refresh.
        if (durationMs < overdueMs) delayMs = Math.min(durationMs * DELAY_FACTOR, maxDelayMs);
      } catch (error) {
        const isSignedOut = error instanceof UnauthorizedError;
        recordFailure(name, isSignedOut ? undefined : `the refresh of ${name} failed: ${formatError(error)}`);
      }
      clearTimeout(timer);
    }
    await new Promise((resolve) => setTimeout(resolve, Math.max(delayMs, MIN_DELAY_MS)));
  }
}
