// What a node's last report says about it.

/** @import { FleetNode } from "./types.d.ts" */
import { computeAgeS } from "./format.js";

/** A report normally needs under an hour: one gap between passes, and a satellite's way to a station. */
export const SILENCE_HOURS = 3;

/**
 * Returns false for a node that has never reported, which may not be deployed yet.
 * @param {FleetNode} node
 * @param {string} now
 */
export function isSilent({ health, revoked }, now) {
  return health !== null && !revoked && computeAgeS(health.reported_at, now) > SILENCE_HOURS * 3600;
}
