// What an answer says about its own completeness.

/** @import { Answer, KindCoverage } from "./types.d.ts" */
import { createElement, createHeaderRow, createRow, createWarning } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatDateTime, formatDuration, formatShare } from "./format.js";

const TITLES = ["Kind", "Covered", "On board", "Pending", "Newest", "Known as of"];

/** @param {Answer} answer */
export function createCoverageSummary(answer) {
  const { answered_at, catching_up, coverage, estimated_recall, truncated } = answer;
  const kinds = Object.entries(coverage);
  // A fleet has many kinds of scans, and most ground has few of them. A kind of hazards keeps its row, for its claim.
  const emptyKinds = kinds.filter(
    ([, { distinct, observation_count, known }]) => !distinct && observation_count + known.size_bytes === 0,
  );
  return createElement(
    "div",
    { id: "completeness" },
    truncated ? createWarning(describeTruncation(answer)) : "",
    catching_up ? createWarning("This station is catching up, so the answer may be incomplete.") : "",
    createElement(
      "p",
      {},
      `Estimated recall: ${estimated_recall === null ? "unknown" : formatShare(estimated_recall)}`,
    ),
    createElement(
      "table",
      { id: "coverage" },
      createHeaderRow(TITLES),
      ...kinds
        .filter((entry) => !emptyKinds.includes(entry))
        .map(([kind, figures]) =>
          createElement("tbody", {}, createCoverageRow(kind, figures, answered_at), createMissingRow(figures)),
        ),
    ),
    ...describeHistoryLimits(kinds).map(createWarning),
    ...describeObsoleteHistory(kinds).map((text) => createElement("p", { class: "muted" }, text)),
    emptyKinds.length > 0
      ? createElement("p", { class: "muted" }, `None known: ${emptyKinds.map(([kind]) => kind).join(", ")}.`)
      : "",
    createElement("p", { class: "muted" }, "Ground that no scan covers is unknown, not safe."),
  );
}

/** @param {Answer} answer */
function describeTruncation({ coverage, features, pending }) {
  const shown = [...features, ...pending];
  const counts = Object.entries(coverage).flatMap(([kind, { observation_count, pending_count }]) => {
    const shownCount = shown.filter((entry) => entry.properties.kind === kind).length;
    const totalCount = observation_count + pending_count;
    return shownCount < totalCount ? [`${formatCount(shownCount)} of ${formatCount(totalCount)} ${kind}`] : [];
  });
  return `The map is incomplete: it shows only ${counts.join(", ") || "part of the answer"}. Search a smaller view.`;
}

/** @param {[string, KindCoverage][]} kinds */
function describeHistoryLimits(kinds) {
  const limited = kinds.filter(([, { lacks_history, complete_since }]) => lacks_history && complete_since);
  const byLimit = Map.groupBy(limited, ([, { complete_since }]) => formatDateTime(complete_since ?? 0).slice(0, -3));
  return [...byLimit].map(
    ([limit, group]) => `Captures before ${limit} UTC may be missing: ${group.map(([kind]) => kind).join(", ")}.`,
  );
}

/**
 * Names the kinds that are complete only as far back as their `max_history_s`.
 * @param {[string, KindCoverage][]} kinds
 */
function describeObsoleteHistory(kinds) {
  return kinds.flatMap(([kind, { complete_since, lacks_history, max_history_s }]) =>
    max_history_s && !lacks_history && complete_since && !complete_since.startsWith("0001-")
      ? [`Captures over ${formatDuration(max_history_s)} old are obsolete, and may be missing: ${kind}.`]
      : [],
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
  const knownAge = coverage.known.as_of && !coverage.distinct ? formatAge(coverage.known.as_of, now) : "unknown";
  return createRow(TITLES, [
    kind,
    formatShare(covered_share),
    formatCount(observation_count),
    formatCount(pending_count),
    newest_age_s === null ? "–" : `${formatDuration(newest_age_s)} ago`,
    complete_through
      ? createElement("span", { title: `At ${complete_station}` }, formatAge(complete_through, now))
      : knownAge,
  ]);
}

/**
 * Tells "not delivered yet" from "nobody has observed this".
 * @param {KindCoverage} coverage
 */
function createMissingRow({ known }) {
  const missingBytes = known.size_bytes - known.on_board_bytes;
  if (missingBytes <= 0) return "";
  const missingShare = known.value > 0 ? 1 - known.on_board_value / known.value : 0;
  const amount = formatBytes(missingBytes) + (known.as_of ? "" : " or more");
  const text = `Not on board: ${amount}, with ${formatShare(missingShare)} of the known value`;
  return createElement("tr", { class: "notes" }, createElement("td", { colspan: TITLES.length }, text));
}
