// The panel that shows the answer to the open query, and keeps it current.

/** @import { FleetMap } from "./map.js" */
/** @import { Answer, KindCoverage, Observation, Query } from "./types.d.ts" */
import { fetchJson, RefusalError } from "./api.js";
import { createButton, createElement, createHeaderRow, createRow, findElement, showError } from "./dom.js";
import { downloadPayload } from "./download.js";
import { formatAge, formatBytes, formatCount, formatDateTime, formatDuration, formatError } from "./format.js";
import { patchChildren } from "./patch.js";

/** Both apply to each of an answer's two lists. */
const MAX_ROW_COUNT = 100;
const MAX_DRAWN_COUNT = 3000;
const COVERAGE_TITLES = ["Kind", "Covered", "On board", "Pending", "Newest", "Complete as of"];
const OBSERVATION_TITLES = ["Captured (UTC)", "Source", "Kind", "Value", "Payload"];

export class AnswerPanel {
  #map;
  /** @type {{title: string, query: Query, answer?: Answer} | undefined} */
  #open;
  /** The observation whose details are shown. */
  #selectedId = "";

  /** @param {FleetMap} map */
  constructor(map) {
    this.#map = map;
  }

  /**
   * @param {string} title
   * @param {Query} query
   */
  async openQuery(title, query) {
    const open = { title, query };
    this.#open = open;
    this.#selectedId = "";
    this.#map.selectArea("area" in query ? query.area : "");
    this.#map.drawObservations([], "");
    drawPanel(title, "Querying…");
    try {
      await this.refreshAnswer();
    } catch (error) {
      if (open === this.#open) drawPanel(title, createWarning(formatError(error)));
    }
  }

  /** Repeats the open query. One that the node refuses is closed. */
  async refreshAnswer() {
    const open = this.#open;
    if (!open) return;
    try {
      open.answer = await fetchJson("query", { ...open.query, limit: MAX_DRAWN_COUNT });
      if (open === this.#open) this.#drawAnswer();
    } catch (error) {
      if (!(error instanceof RefusalError)) throw error;
      if (open !== this.#open) return;
      this.#open = undefined;
      drawPanel(open.title, createWarning(error.message));
    }
  }

  #drawAnswer() {
    if (!this.#open?.answer) return;
    const { answered_at, catching_up, coverage, features, pending } = this.#open.answer;
    const onBoard = features.map((feature) => ({ ...feature.properties, isPending: false }));
    const headers = pending.map((feature) => ({ ...feature.properties, isPending: true }));
    const kinds = Object.values(coverage);
    const onBoardCount = kinds.reduce((sum, kind) => sum + kind.observation_count, 0);
    const pendingCount = kinds.reduce((sum, kind) => sum + kind.pending_count, 0);
    drawPanel(
      this.#open.title,
      catching_up ? createWarning("This station is catching up, so the answer may be incomplete.") : "",
      createElement(
        "table",
        { id: "coverage" },
        createHeaderRow(COVERAGE_TITLES),
        ...Object.entries(coverage).map(([kind, figures]) => createCoverageRow(kind, figures, answered_at)),
      ),
      createElement("p", { class: "muted" }, "Uncovered ground is unknown, not safe."),
      this.#createList("pending", "Known, without their payloads", headers, pendingCount),
      this.#createList("on-board", "On board, most useful first", onBoard, onBoardCount),
    );
    this.#map.drawObservations([...onBoard, ...headers], this.#selectedId);
  }

  /**
   * @param {string} id
   * @param {string} title
   * @param {Observation[]} observations
   * @param {number} totalCount
   */
  #createList(id, title, observations, totalCount) {
    const listed = observations.slice(0, MAX_ROW_COUNT);
    if (listed.length === 0) return "";
    const count = listed.length < totalCount ? `${listed.length} of ${formatCount(totalCount)}` : listed.length;
    return createElement(
      "table",
      { id, "data-key": id },
      createElement("caption", {}, `${title}: ${count}`),
      createHeaderRow(OBSERVATION_TITLES),
      ...listed.map((observation) => this.#createObservationRows(observation)),
    );
  }

  /** @param {Observation} observation */
  #createObservationRows(observation) {
    const { id, captured_at, source, kind, value, size_bytes, media_type, properties, superseded_by } = observation;
    const isSelected = id === this.#selectedId;
    const timeButton = createButton(formatDateTime(captured_at).slice(0, -3), "Show the details", () => {
      this.#selectedId = isSelected ? "" : id;
      this.#drawAnswer();
    });
    timeButton.ariaExpanded = String(isSelected);
    const payload = observation.isPending
      ? "pending"
      : createButton(formatBytes(size_bytes), `Download (${media_type})`, () =>
          downloadPayload(observation).catch((error) => showError(`The download failed: ${formatError(error)}`)),
        );
    const notes = [
      ...(superseded_by ? [createWarning(`Superseded by ${superseded_by.join(", ")}`)] : []),
      ...(Object.keys(properties).length > 0 ? [createElement("p", {}, formatProperties(properties))] : []),
      ...(isSelected
        ? [createElement("p", {}, describeFootprint(observation)), createElement("p", {}, `Id ${id}`)]
        : []),
    ];
    return createElement(
      "tbody",
      { "data-key": id },
      createRow(OBSERVATION_TITLES, [timeButton, source, kind, value.toFixed(1), payload]),
      notes.length > 0 ? createElement("tr", { class: "notes" }, createElement("td", { colspan: 5 }, ...notes)) : "",
    );
  }
}

/** @param {string} text */
function createWarning(text) {
  return createElement("p", { class: "warning" }, text);
}

/**
 * @param {string} title
 * @param {(Node | string)[]} content
 */
function drawPanel(title, ...content) {
  patchChildren(findElement("#answer"), [createElement("h2", {}, title), ...content]);
}

/**
 * @param {string} kind
 * @param {KindCoverage} coverage
 * @param {string} now
 */
function createCoverageRow(kind, coverage, now) {
  const { covered_share, observation_count, pending_count, newest_age_s } = coverage;
  const { complete_since, complete_through, complete_station } = coverage;
  const since =
    complete_since && Date.parse(complete_since) > 0 ? ` captured after ${formatDateTime(complete_since)}` : "";
  const title = `This node has every header${since} that ${complete_station} held then.`;
  return createRow(COVERAGE_TITLES, [
    kind,
    `${(100 * covered_share).toFixed(1)}%`,
    formatCount(observation_count),
    formatCount(pending_count),
    newest_age_s === null ? "–" : `${formatDuration(newest_age_s)} ago`,
    complete_through ? createElement("span", { title }, formatAge(complete_through, now)) : "unknown",
  ]);
}

/** @param {object} properties */
function formatProperties(properties) {
  const formatValue = (/** @type {unknown} */ value) => (typeof value === "string" ? value : JSON.stringify(value));
  return Object.entries(properties)
    .map(([name, value]) => `${name}: ${formatValue(value)}`)
    .join("; ");
}

/** @param {Observation} observation */
function describeFootprint({ lat, lon, radius_m, footprint, width_m, media_type }) {
  const shapes = { LineString: `Line ${width_m ?? 0} m wide`, Polygon: "Polygon" };
  return `${footprint ? shapes[footprint.type] : `Disc of radius ${radius_m} m`} at ${lat}, ${lon}; ${media_type}`;
}
