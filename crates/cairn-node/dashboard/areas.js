// The table of areas: how much of each is scanned, how long ago, and what this node knows of but lacks.

/** @import { AreaCoverage, AreaCoveragePage, AreaSurvey } from "./types.d.ts" */
import { fetchJson } from "./api.js";
import { createButton, createElement, createRow, findElement, findInput } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatShare } from "./format.js";
import { patchChildren } from "./patch.js";
import { SortingHeader } from "./sorting.js";

/** @type {{title: string, getKey: (area: AreaSurvey) => number}[]} */
const COLUMNS = [
  { title: "Area", getKey: () => 0 },
  { title: "Unscanned", getKey: (area) => -area.knownShare },
  { title: "Scans held here", getKey: (area) => area.heldShare },
  { title: "Newest scan here", getKey: (area) => -(area.newestScanMs ?? 0) },
  { title: "Hazards", getKey: (area) => area.hazardCount },
  { title: "Known, not held here", getKey: (area) => area.missingBytes },
];
const TITLES = COLUMNS.map((column) => column.title);

/**
 * The scans of an area are those of the kind that covers most of it, of the kinds that are not distinct.
 * @param {AreaCoverage} area
 * @param {string} answeredAt
 * @returns {AreaSurvey}
 */
function summarizeArea({ name, cell_count, coverage, catching_up }, answeredAt) {
  const kinds = Object.entries(coverage).map(([kind, figures]) => {
    const { covered_share, known } = figures;
    // The node knows the exact ground only of what it holds, and the cells of the rest.
    const missingShare = Math.max(known.covered_cell_count - figures.covered_cell_count, 0) / Math.max(cell_count, 1);
    return { ...figures, kind, knownShare: Math.min(covered_share + missingShare, 1) };
  });
  const scanKinds = kinds.filter((kind) => !kind.distinct);
  const [scans] = scanKinds.toSorted((a, b) => b.knownShare - a.knownShare);
  const sumKinds = (/** @type {(kind: (typeof kinds)[number]) => number} */ getAmount) =>
    kinds.reduce((sum, kind) => sum + getAmount(kind), 0);
  return {
    name,
    scanKind: scans?.kind ?? "",
    knownShare: scans?.knownShare ?? 0,
    heldShare: scans?.covered_share ?? 0,
    newestScanMs: scans?.newest_age_s == null ? undefined : Date.parse(answeredAt) - 1000 * scans.newest_age_s,
    hazardCount: sumKinds((kind) => (kind.distinct ? kind.observation_count + kind.pending_count : 0)),
    missingBytes: sumKinds(({ known }) => known.size_bytes - known.on_board_bytes),
    isPartial: catching_up || kinds.some((kind) => kind.known.as_of === null || kind.lacks_history),
  };
}

export class AreaTable {
  #filter = findInput("#area-filter");
  #header = new SortingHeader(findElement("#areas thead"), COLUMNS, 1, () => this.#drawFromTop());
  /** @type {Map<string, AreaSurvey>} */
  #surveys = new Map();
  /** @type {string[]} */
  #names = [];
  /** The node's clock. */
  #now = "";
  #handleAreaClick;
  #handleSurveys;

  /**
   * @param {(name: string) => void} handleAreaClick
   * @param {(surveys: Map<string, AreaSurvey>) => void} handleSurveys
   */
  constructor(handleAreaClick, handleSurveys) {
    this.#handleAreaClick = handleAreaClick;
    this.#handleSurveys = handleSurveys;
    this.#filter.oninput = () => this.#drawFromTop();
  }

  /** @param {string[]} names */
  setNames(names) {
    this.#names = names;
    this.#drawRows();
  }

  /** Fetches every page, and draws each as it arrives. */
  async refreshSurveys() {
    /** @type {number | null} */
    let offset = 0;
    while (offset !== null) {
      /** @type {AreaCoveragePage} */
      const { areas, answered_at, next_offset } = await fetchJson(`coverage/areas?offset=${offset}`);
      for (const area of areas) this.#surveys.set(area.name, summarizeArea(area, answered_at));
      [offset, this.#now] = [next_offset, answered_at];
      this.#drawRows();
    }
  }

  #drawFromTop() {
    this.#drawRows();
    findElement("#area-scroller").scrollTop = 0;
  }

  #drawRows() {
    this.#handleSurveys(this.#surveys);
    const surveys = this.#names.flatMap((name) => this.#surveys.get(name) ?? []);
    const text = this.#filter.value.trim().toLowerCase();
    const shown = this.#header.sortRows(surveys.filter(({ name }) => name.toLowerCase().includes(text)));
    patchChildren(
      findElement("#areas tbody"),
      shown.map((survey) => this.#createAreaRow(survey)),
    );
    const loadingText = surveys.length < this.#names.length ? ", loading…" : "";
    findElement("#area-count").textContent = `${shown.length} of ${this.#names.length}${loadingText}`;
  }

  /** @param {AreaSurvey} survey */
  #createAreaRow({ name, scanKind, knownShare, heldShare, newestScanMs, hazardCount, missingBytes, isPartial }) {
    const row = createRow(TITLES, [
      createButton(name, `Query ${name}`, () => this.#handleAreaClick(name)),
      [createElement("progress", { value: 1 - knownShare }), (isPartial ? "up to " : "") + formatShare(1 - knownShare)],
      createElement("span", { title: scanKind }, formatShare(heldShare)),
      newestScanMs === undefined ? "–" : formatAge(new Date(newestScanMs).toISOString(), this.#now),
      formatCount(hazardCount) + (isPartial ? " or more" : ""),
      formatBytes(missingBytes) + (isPartial ? " or more" : ""),
    ]);
    row.dataset.key = name;
    return row;
  }
}
