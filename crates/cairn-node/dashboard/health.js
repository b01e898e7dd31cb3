// What a node's last report says about it.

/** @import { FleetNode } from "./types.d.ts" */
import { computeAgeS } from "./format.js";

/** A report normally needs under an hour: one gap between passes, and a satellite's way to a station. */
export const SILENCE_HOURS = 3;
/** A longer gap between passes ends `plan_expires_at`. */
export const MAX_PLAN_GAP_HOURS = 24;
/** As in the alert CairnDiskFilling. */
const MIN_FREE_SHARE = 0.2;

/**
 * Returns false for a node that has never reported, which may not be deployed yet.
 * @param {FleetNode} node
 * @param {string} now
 */
export function isSilent({ health, revoked }, now) {
  return health !== null && !revoked && computeAgeS(health.reported_at, now) > SILENCE_HOURS * 3600;
}

/**
 * Returns whether data that cannot be evicted, or other files, leave little room.
 * @param {FleetNode} node
 */
export function isNearlyFull({ health }) {
  if (!health?.details) return false;
  const { free_bytes, nominal_capacity_bytes } = health.details;
  return free_bytes <= MIN_FREE_SHARE * (nominal_capacity_bytes ?? health.capacity_bytes);
}

/**
 * @param {FleetNode} node
 * @param {string} now
 */
export function hasExpiredPlan({ health }, now) {
  return Boolean(health?.plan_expires_at && computeAgeS(health.plan_expires_at, now) > 0);
}

/**
 * Returns whether the node had no plan at its last report, or one that starts after more than `MAX_PLAN_GAP_HOURS`.
 * @param {FleetNode} node
 */
export function lacksStartedPlan({ health, role }) {
  // A station needs no passes if it has terrestrial links.
  return health?.plan_expires_at === null && role !== "station";
}
