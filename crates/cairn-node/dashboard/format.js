// Numbers and times as text. Times are UTC, as in plans and logs.

/** Clocks that differ by less count as equal, as on the nodes. */
const CLOCK_TOLERANCE_S = 120;

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} share From 0 to 1. */
export function formatShare(share) {
  return `${(100 * share).toFixed(1)}%`;
}

/** @param {number} sizeBytes */
export function formatBytes(sizeBytes) {
  const rounded = Number(sizeBytes.toPrecision(3));
  const exponent = Math.floor(Math.log10(Math.max(rounded, 1)) / 3);
  return `${rounded / 1000 ** exponent} ${["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent]}`;
}

/** @param {number} durationS */
export function formatDuration(durationS) {
  if (durationS < 120) return `${Math.max(durationS, 0).toFixed(0)} s`;
  if (durationS < 7200) return `${(durationS / 60).toFixed(0)} min`;
  return durationS < 172_800 ? `${(durationS / 3600).toFixed(1)} h` : `${(durationS / 86_400).toFixed(1)} d`;
}

/** @param {string | number} time */
export function formatDateTime(time) {
  return new Date(time).toISOString().slice(0, -5).replace("T", " ");
}

/** @param {string | number} time */
export function formatClock(time) {
  return formatDateTime(time).slice(-8, -3);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} time
 * @param {string} now
 */
export function computeAgeS(time, now) {
  return (Date.parse(now) - Date.parse(time)) / 1000;
}

/**
 * @param {string} time
 * @param {string} now
 */
export function formatAge(time, now) {
  const ageS = computeAgeS(time, now);
  return ageS < -CLOCK_TOLERANCE_S ? "in the future" : `${formatDuration(ageS)} ago`;
}
