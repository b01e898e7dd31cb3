// What an answer says about its own completeness.

/** @import { Answer, KindCoverage } from "./types.d.ts" */
import { createElement, createHeaderRow, createRow, createWarning } from "./dom.js";
import { formatAge, formatCount, formatDateTime, formatDuration, formatShare } from "./format.js";

const TITLES = ["Kind", "Covered", "On board", "Pending", "Newest", "Complete as of"];

/** @param {Answer} answer */
export function createCoverageSummary({ answered_at, catching_up, coverage }) {
  const kinds = Object.entries(coverage);
  return createElement(
    "div",
    { id: "completeness" },
    catching_up ? createWarning("This station is catching up, so the answer may be incomplete.") : "",
    createElement(
      "table",
      { id: "coverage" },
      createHeaderRow(TITLES),
      ...kinds.map(([kind, figures]) => createCoverageRow(kind, figures, answered_at)),
    ),
    ...describeHistoryLimits(kinds).map(createWarning),
    createElement("p", { class: "muted" }, "Ground that no scan covers is unknown, not safe."),
  );
}

/** @param {[string, KindCoverage][]} kinds */
function describeHistoryLimits(kinds) {
  // The year 1 means that no header is too old.
  const limited = kinds.filter(([, { complete_since }]) => complete_since && Date.parse(complete_since) > 0);
  const byLimit = Map.groupBy(limited, ([, { complete_since }]) => formatDateTime(complete_since ?? 0).slice(0, -3));
  return [...byLimit].map(
    ([limit, group]) => `Captures before ${limit} UTC may be missing: ${group.map(([kind]) => kind).join(", ")}.`,
  );
}

/**
 * @param {string} kind
 * @param {KindCoverage} coverage
 * @param {string} now
 */
function createCoverageRow(kind, coverage, now) {
  const { covered_share, observation_count, pending_count, newest_age_s, complete_through, complete_station } =
    coverage;
  return createRow(TITLES, [
    kind,
    formatShare(covered_share),
    formatCount(observation_count),
    formatCount(pending_count),
    newest_age_s === null ? "–" : `${formatDuration(newest_age_s)} ago`,
    complete_through ? `${formatAge(complete_through, now)} at ${complete_station}` : "unknown",
  ]);
}
