// Repeats a refresh, and says when the page no longer shows the node's present state.

import { hasToken, UnauthorizedError } from "./api.js";
import { findElement } from "./dom.js";
import { formatDuration, formatError } from "./format.js";

const MIN_DELAY_MS = 1000;
const MAX_DELAY_MS = 60_000;
/** The delay after a refresh, as a multiple of its cost. It bounds the load on a station of a large fleet. */
const DELAY_FACTOR = 20;
/** The cost is the shortest of this many durations, because a single slow call may have measured an outage. */
const DURATION_COUNT = 3;
const MIN_SHOWN_AGE_S = 5;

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
 * @returns {() => void} Forgets the cost of earlier calls, also for the delay in progress.
 */
export function pollNode(name, refresh, { overdueMs, maxDelayMs = MAX_DELAY_MS }) {
  /** @type {number[]} */
  let durationsMs = [];
  const computeDelayMs = () =>
    durationsMs.length < DURATION_COUNT ? 0 : Math.min(Math.min(...durationsMs) * DELAY_FACTOR, maxDelayMs);

  async function runRefresh() {
    const startMs = performance.now();
    const reason = `the node has not sent ${name} for over ${overdueMs / 1000} s.`;
    const timer = setTimeout(() => recordFailure(name, reason), overdueMs);
    try {
      await refresh();
      recordFailure(name);
      durationsMs = [...durationsMs, performance.now() - startMs].slice(-DURATION_COUNT);
    } catch (error) {
      const isSignedOut = error instanceof UnauthorizedError;
      recordFailure(name, isSignedOut ? undefined : `the refresh of ${name} failed: ${formatError(error)}`);
      durationsMs = [];
    }
    clearTimeout(timer);
  }

  async function runLoop() {
    for (;;) {
      if (hasToken() && !document.hidden) await runRefresh();
      const endMs = performance.now();
      do await new Promise((resolve) => setTimeout(resolve, MIN_DELAY_MS));
      while (performance.now() - endMs < computeDelayMs());
    }
  }

  runLoop();
  return () => (durationsMs = []);
}

/** Says how old a part of the page is, whenever its refreshes are more than a few seconds apart. */
export class AgeLabel {
  #element;
  /** @type {number | undefined} */
  #requestedAtMs;

  /** @param {string} selector */
  constructor(selector) {
    this.#element = findElement(selector);
    setInterval(() => this.#drawAge(), MIN_DELAY_MS);
  }

  /** @param {number} [timeMs] `Date.now()` when the shown data was requested. Absent if none is shown. */
  setRequestTime(timeMs) {
    this.#requestedAtMs = timeMs;
    this.#drawAge();
  }

  #drawAge() {
    // Unlike `performance.now()`, this clock also runs while the computer sleeps.
    const ageS = this.#requestedAtMs === undefined ? 0 : (Date.now() - this.#requestedAtMs) / 1000;
    this.#element.textContent = ageS < MIN_SHOWN_AGE_S ? "" : `Not refreshed for ${formatDuration(ageS)}`;
  }
}
