// A station's table of the last day's entries: how well each robot was supplied, and why not better.

/** @import { AreaEntry, EntryList, EntrySummary, Point, SupplyCause } from "./types.d.ts" */
import { createButton, createElement, createRow, findElement, findInput } from "./dom.js";
import { formatCount, formatDateTime, formatDuration, formatShare } from "./format.js";
import { patchChildren } from "./patch.js";
import { SortingHeader } from "./sorting.js";

const MAX_ROW_COUNT = 200;

/** @type {{title: string, getKey: (entry: AreaEntry & {name: string}) => number}[]} */
const COLUMNS = [
  { title: "Robot", getKey: () => 0 },
  { title: "Entered", getKey: (entry) => Date.parse(entry.entered_at) },
  { title: "Recall", getKey: (entry) => Number(entry.cause !== null) - (entry.recall ?? 2) / 2 },
  { title: "Its estimate", getKey: (entry) => (entry.estimated_recall ?? 0) - (entry.recall ?? 1) },
  { title: "Hazards listed", getKey: (entry) => (entry.hazard_count ?? 0) - entry.listed_hazard_count },
  { title: "Claim age", getKey: (entry) => entry.claim_age_s ?? Number.MAX_SAFE_INTEGER },
];
const TITLES = [...COLUMNS.map((column) => column.title), "Why it was poorly supplied"];

/** @type {Record<SupplyCause, string>} */
const CAUSE_NAMES = {
  missed_passes: "missed passes",
  captured_after_pass: "captured after the last pass",
  no_notice: "no notice",
  not_delivered: "not delivered",
  not_known: "not known",
};

/** @param {AreaEntry} entry */
function describeCause({ cause, notice_s, contact_age_s, missed_pass_count }) {
  const contactAge = formatDuration(contact_age_s ?? 0);
  switch (cause) {
    case "missed_passes":
      if (contact_age_s === null) return "It had never had a pass.";
      return `It missed ${missed_pass_count} ${missed_pass_count === 1 ? "pass" : "passes"}, and had no link for ${contactAge}.`;
    case "captured_after_pass":
      return `Most was captured in the ${contactAge} since its last pass.`;
    case "no_notice":
      if (notice_s === null) return "It had declared no intent.";
      return `Its intent was ${formatDuration(notice_s)} old, and its last pass ${contactAge}.`;
    case "not_delivered":
      return "It knew of most, but its passes did not bring the payloads.";
    case "not_known":
      return "It had not heard of most: that was not uploaded yet, or on no satellite.";
    default:
      return "";
  }
}

/** @param {AreaEntry} entry */
function createRecallCell({ state, recall, awaited_robot_count, awaited_robots }) {
  if (state === "pending") return createElement("span", { class: "muted" }, "not evaluated yet");
  if (state === "incomparable") return createElement("span", { class: "muted" }, "the manifest has changed");
  const otherCount = awaited_robot_count - awaited_robots.length;
  const names = awaited_robots.join(", ") + (otherCount > 0 ? ` and ${otherCount} more` : "");
  const title = awaited_robot_count > 0 ? `Captures of ${names} may be missing` : "";
  const note = state === "provisional" ? " so far" : awaited_robot_count > 0 ? " or less" : "";
  return [
    ...(recall === null ? ["nothing to gain"] : [createElement("progress", { value: recall }), formatShare(recall)]),
    createElement("span", { class: "muted", title }, note),
  ];
}

/** @param {EntrySummary} summary */
export function describeRecall({ entry_count, entry_recall }) {
  if (entry_count === 0) return "no entries";
  return entry_recall === null ? "no figure yet" : formatShare(entry_recall);
}

/** @param {EntrySummary} summary */
function describeSummary({ entry_count, final_count, blind_count, old_claim_count, causes }) {
  if (entry_count === 0) return "No robot has reported an entry from the last 24 hours.";
  const counts = Object.entries(causes).toSorted(([, a], [, b]) => b - a);
  const poorCount = counts.reduce((sum, [, count]) => sum + count, 0);
  const names = counts.map(([cause, count]) => `${count} ${CAUSE_NAMES[/** @type {SupplyCause} */ (cause)] ?? cause}`);
  return (
    `Last 24 h: ${formatCount(poorCount)} poorly supplied${poorCount > 0 ? ` (${names.join(", ")})` : ""}. ` +
    `${formatCount(blind_count)} blind, ${formatCount(old_claim_count)} with an old claim. ` +
    `${formatCount(final_count)} of ${formatCount(entry_count)} figures are final.`
  );
}

export class EntryTable {
  #filter = findInput("#entry-filter");
  #poorOnly = findInput("#entry-poor-only");
  #header = new SortingHeader(findElement("#entries thead"), COLUMNS, 2, () => this.#drawFromTop(), [
    new Text(TITLES.at(-1)),
  ]);
  /** @type {EntryList | undefined} */
  #list;
  #handleRobotClick;
  #handleGroundClick;

  /**
   * @param {(name: string) => void} handleRobotClick
   * @param {(ground: string | Point) => void} handleGroundClick Takes an area's name, or else a position.
   */
  constructor(handleRobotClick, handleGroundClick) {
    this.#handleRobotClick = handleRobotClick;
    this.#handleGroundClick = handleGroundClick;
    this.#filter.oninput = this.#poorOnly.oninput = () => this.#drawFromTop();
  }

  /** @param {EntryList} list */
  drawEntries(list) {
    this.#list = list;
    findElement("#entry-summary").textContent = describeSummary(list.summary);
    this.#drawRows();
  }

  #drawFromTop() {
    this.#drawRows();
    findElement("#entry-scroller").scrollTop = 0;
  }

  #drawRows() {
    if (!this.#list) return;
    const text = this.#filter.value.trim().toLowerCase();
    const matches = this.#list.entries
      .filter(({ robot, area }) => [robot, area].some((name) => name?.toLowerCase().includes(text)))
      .filter(({ cause }) => cause !== null || !this.#poorOnly.checked);
    const shown = this.#header.sortRows(matches.map((entry) => ({ ...entry, name: entry.robot })));
    const rows = shown.slice(0, MAX_ROW_COUNT).map((entry) => this.#createEntryRow(entry));
    patchChildren(findElement("#entries tbody"), rows);
    const prefix = rows.length < shown.length ? "first " : "";
    findElement("#entry-count").textContent =
      `${prefix}${rows.length} of ${formatCount(this.#list.summary.entry_count)}`;
  }

  /** @param {AreaEntry} entry */
  #createGroundButton({ area, position }) {
    if (!position) return area ?? "";
    const text = area ?? `${position.lat.toFixed(3)}, ${position.lon.toFixed(3)}`;
    return createButton(text, `Query ${text}`, () => this.#handleGroundClick(area ?? [position.lon, position.lat]));
  }

  /** @param {AreaEntry} entry */
  #createEntryRow(entry) {
    const { robot, area, entered_at, estimated_recall, hazard_count, listed_hazard_count, claim_age_s } = entry;
    const createFlag = (/** @type {boolean} */ isBad, /** @type {string} */ text) =>
      createElement("span", isBad ? { class: "warning" } : {}, text);
    const hazards =
      formatCount(listed_hazard_count) + (hazard_count === null ? "" : ` of ${formatCount(hazard_count)}`);
    const row = createRow(TITLES.with(-1, ""), [
      createButton(robot, `Show ${robot} on the map`, () => this.#handleRobotClick(robot)),
      [this.#createGroundButton(entry), ` ${formatDateTime(entered_at).slice(5, -3)}`],
      createRecallCell(entry),
      estimated_recall === null ? "unknown" : formatShare(estimated_recall),
      createFlag(entry.blind, hazards + (entry.blind ? ", blind" : "")),
      createFlag(entry.old_claim, claim_age_s === null ? "no claim" : formatDuration(claim_age_s)),
      describeCause(entry),
    ]);
    row.dataset.key = JSON.stringify([robot, area, entered_at]);
    return row;
  }
}
