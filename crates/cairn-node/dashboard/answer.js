// The panel that shows the answer to the open query, and keeps it current.

/** @import { FleetMap } from "./map.js" */
/** @import { Answer, Observation, Query, RankedHeader } from "./types.d.ts" */
import { NotFoundError, RefusalError, sendRequest } from "./api.js";
import { createCoverageSummary } from "./coverage.js";
import {
  createButton,
  createElement,
  createHeaderRow,
  createRow,
  createWarning,
  findElement,
  showError,
} from "./dom.js";
import { downloadPayload } from "./download.js";
import { formatBytes, formatCount, formatDateTime, formatError } from "./format.js";
import { patchChildren } from "./patch.js";
import { AgeLabel } from "./poll.js";
import { formatProperties, parseHeaders } from "./properties.js";

/** Both apply to each of an answer's two lists. */
const PAGE_ROW_COUNT = 100;
const MAX_DRAWN_COUNT = 3000;
const SHORT_ID_LENGTH = 12;
const OBSERVATION_TITLES = ["Captured (UTC)", "Source", "Kind", "Value", "Payload"];

const QUERY_KEY = "cairn-query";

/** @returns {Query | null} The query that this tab had open last. */
export function readOpenQuery() {
  return JSON.parse(sessionStorage.getItem(QUERY_KEY) ?? "null");
}

export class AnswerPanel {
  #map;
  #ageLabel = new AgeLabel("#answer-age");
  /**
   * `followedId` is the observation that a link of a correction has led to. `linkedId` is its value at the time of
   * `answer`, and `unlisted` that observation's header if the answer omits it.
   * @type {{title: string, query: Query, followedId?: string, answer?: Answer, linkedId?: string,
   *   unlisted?: RankedHeader} | undefined}
   */
  #open;
  /** The observation whose details are shown. */
  #selectedId = "";
  /** The lists show only this kind, unless it is empty. The map shows all. */
  #listedKind = "";
  /** @type {Map<string, number>} By the id of a list. */
  #pageIndexes = new Map();
  /** Refreshes are numbered, so that a slow one never replaces the result of a later one. */
  #startedRefreshNumber = 0;
  #drawnRefreshNumber = 0;

  /** @param {FleetMap} map */
  constructor(map) {
    this.#map = map;
  }

  /**
   * Closes the query, and offers the areas whose names contain `text`.
   * @param {string} text
   * @param {string[]} names
   * @param {(name: string) => void} handleChoice
   */
  offerAreas(text, names, handleChoice) {
    this.#closeQuery();
    const createChoice = (/** @type {string} */ name) =>
      createElement(
        "li",
        {},
        createButton(name, "Query this area", () => handleChoice(name)),
      );
    const choices = createElement("ul", {}, ...names.slice(0, PAGE_ROW_COUNT).map(createChoice));
    drawPanel(text, `${formatCount(names.length)} areas match:`, choices);
  }

  /**
   * @param {string} title
   * @param {Query} query
   */
  async openQuery(title, query) {
    const open = { title, query };
    this.#closeQuery();
    this.#open = open;
    sessionStorage.setItem(QUERY_KEY, JSON.stringify(query));
    this.#map.selectGround(query);
    drawPanel(title, "Querying…");
    try {
      await this.refreshAnswer();
    } catch (error) {
      if (open === this.#open) drawPanel(title, createWarning(formatError(error)));
    }
  }

  clearPanel() {
    this.#closeQuery();
    findElement("#answer").replaceChildren();
  }

  #closeQuery() {
    this.#open = undefined;
    sessionStorage.removeItem(QUERY_KEY);
    this.#selectedId = this.#listedKind = "";
    this.#pageIndexes.clear();
    this.#ageLabel.setRequestTime();
    this.#map.selectGround({ area: "" });
    this.#map.drawObservations([], "");
  }

  /** Repeats the open query. One that the node refuses is closed. */
  async refreshAnswer() {
    const open = this.#open;
    if (!open) return;
    const [refreshNumber, requestedAtMs, linkedId] = [++this.#startedRefreshNumber, Date.now(), open.followedId];
    try {
      /** @type {Answer} */
      const answer = await parseHeaders(await sendRequest("query", { ...open.query, limit: MAX_DRAWN_COUNT }));
      // An answer leaves out what its corrections supersede, and corrections on other ground.
      const isListed = [...answer.features, ...answer.pending].some((entry) => entry.properties.id === linkedId);
      const unlisted = linkedId && !isListed ? await fetchHeader(linkedId) : undefined;
      if (open !== this.#open || refreshNumber < this.#drawnRefreshNumber) return;
      this.#drawnRefreshNumber = refreshNumber;
      Object.assign(open, { answer, linkedId, unlisted });
      this.#ageLabel.setRequestTime(requestedAtMs);
      this.#drawAnswer();
    } catch (error) {
      if (!(error instanceof RefusalError)) throw error;
      if (open !== this.#open) return;
      this.#closeQuery();
      // The map's view is a valid polygon, so the node refuses only its size.
      const reason = "geometry" in open.query ? "Zoom in: this view is too large to search." : error.message;
      drawPanel(open.title, createWarning(reason));
    }
  }

  /**
   * Shows the observation's details, on the page of its list that has it.
   * @param {string} id
   */
  selectObservation(id) {
    const { features = [], pending = [] } = this.#open?.answer ?? {};
    for (const [listId, entries] of Object.entries({ "on-board": features, pending })) {
      const headers = entries.map((entry) => entry.properties);
      const header = headers.find((header) => header.id === id);
      if (!header) continue;
      if (header.kind !== this.#listedKind) this.#listedKind = "";
      this.#pageIndexes.set(listId, Math.floor(this.#filterByKind(headers).indexOf(header) / PAGE_ROW_COUNT));
    }
    this.#selectedId = id;
    this.#drawAnswer();
    document.querySelector("#answer tbody.selected")?.scrollIntoView({ block: "nearest" });
  }

  /**
   * @template {{kind: string}} T
   * @param {T[]} entries
   */
  #filterByKind(entries) {
    return entries.filter(({ kind }) => !this.#listedKind || kind === this.#listedKind);
  }

  /** @param {string[]} kinds */
  #createKindFilter(kinds) {
    const buttons = ["", ...kinds].map((kind) => {
      const button = createButton(kind || "All kinds", "List only these; the map still shows all", () => {
        this.#listedKind = kind;
        this.#pageIndexes.clear();
        this.#drawAnswer();
      });
      return Object.assign(button, { ariaPressed: String(kind === this.#listedKind) });
    });
    return kinds.length > 1 || this.#listedKind ? createElement("p", { id: "kind-filter" }, ...buttons) : "";
  }

  #drawAnswer() {
    if (!this.#open?.answer) return;
    const { coverage, features, pending } = this.#open.answer;
    const onBoard = features.map((feature) => this.#buildObservation(feature.properties, false));
    const headers = pending.map((feature) => this.#buildObservation(feature.properties, true));
    const { linkedId, unlisted } = this.#open;
    const observations = [...onBoard, ...headers, ...(unlisted ? [this.#buildObservation(unlisted, false)] : [])];
    const linked = observations.filter((observation) => observation.id === linkedId);
    // A header does not say whether it is retracted, so only one that is superseded can be drawn without the answer.
    const hiddenId = unlisted && !unlisted.superseded_by?.length ? unlisted.id : undefined;
    const allKinds = Object.entries(coverage).map(([kind, figures]) => ({ ...figures, kind }));
    const presentKinds = allKinds.filter((kind) => kind.observation_count + kind.pending_count > 0);
    const kinds = this.#filterByKind(allKinds);
    const onBoardCount = kinds.reduce((sum, kind) => sum + kind.observation_count, 0);
    const pendingCount = kinds.reduce((sum, kind) => sum + kind.pending_count, 0);
    drawPanel(
      this.#open.title,
      createCoverageSummary(this.#open.answer),
      linkedId && linked.length === 0
        ? createElement("p", { id: "linked", class: "warning" }, `This node does not hold the payload of ${linkedId}.`)
        : this.#createList("linked", "Linked by a correction", linked, 1),
      hiddenId ? createWarning("The linked observation is not drawn: it is retracted, or outside this answer.") : "",
      this.#createKindFilter(presentKinds.map(({ kind }) => kind)),
      this.#createList("pending", "Known, without their payloads", this.#filterByKind(headers), pendingCount),
      this.#createList("on-board", "On board, most useful first", this.#filterByKind(onBoard), onBoardCount),
    );
    const drawn = observations.filter((observation) => observation.id !== hiddenId);
    this.#map.drawObservations(drawn, this.#selectedId);
  }

  /**
   * @param {RankedHeader} header
   * @param {boolean} isPending
   * @returns {Observation}
   */
  #buildObservation(header, isPending) {
    return { ...header, isPending, isDistinct: this.#open?.answer?.coverage[header.kind]?.distinct ?? true };
  }

  /** @param {string} id */
  async #followLink(id) {
    if (!this.#open) return;
    this.#open.followedId = this.#selectedId = id;
    await this.refreshAnswer();
    document.querySelector("#linked")?.scrollIntoView({ block: "nearest" });
  }

  /**
   * @param {string} text
   * @param {string} className
   * @param {string[]} ids
   */
  #createLinks(text, className, ids = []) {
    const createLink = (/** @type {string} */ id) =>
      createButton(id.slice(0, SHORT_ID_LENGTH), `Show ${id}`, () =>
        this.#followLink(id).catch((error) => showError(`Cannot show ${id}: ${formatError(error)}`)),
      );
    const links = ids.flatMap((id) => [" ", createLink(id)]);
    return ids.length > 0 ? [createElement("p", { class: className }, text, ...links)] : [];
  }

  /**
   * @param {string} id
   * @param {string} title
   * @param {Observation[]} observations
   * @param {number} totalCount
   */
  #createList(id, title, observations, totalCount) {
    if (observations.length === 0) return "";
    const pageCount = Math.ceil(observations.length / PAGE_ROW_COUNT);
    const pageIndex = Math.min(this.#pageIndexes.get(id) ?? 0, pageCount - 1);
    const listed = observations.slice(pageIndex * PAGE_ROW_COUNT, (pageIndex + 1) * PAGE_ROW_COUNT);
    const createPageButton = (/** @type {string} */ text, /** @type {number} */ index) => {
      const button = createButton(text, `${text} page`, () => {
        this.#pageIndexes.set(id, index);
        this.#drawAnswer();
      });
      return Object.assign(button, { disabled: index < 0 || index >= pageCount });
    };
    const pager = createElement(
      "span",
      { class: "pager" },
      createPageButton("Previous", pageIndex - 1),
      ` ${pageIndex + 1} of ${pageCount} `,
      createPageButton("Next", pageIndex + 1),
    );
    const count = listed.length < totalCount ? `${listed.length} of ${formatCount(totalCount)}` : listed.length;
    return createElement(
      "table",
      { id, "data-key": id },
      createElement("caption", {}, `${title}: ${count}`, pageCount > 1 ? pager : ""),
      createHeaderRow(OBSERVATION_TITLES),
      ...listed.map((observation) => this.#createObservationRows(observation)),
    );
  }

  /** @param {Observation} observation */
  #createObservationRows(observation) {
    const { id, captured_at, source, kind, value, size_bytes, media_type, properties } = observation;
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
      ...(observation.is_unconfirmed ? [createWarning("Unconfirmed, from a revoked robot")] : []),
      ...(observation.captured_in_future ? [createWarning("Dated in the future, so it replaces nothing yet")] : []),
      ...this.#createLinks("Superseded by", "warning", observation.superseded_by),
      ...(observation.has_unknown_corrections ? [createWarning("May have unknown corrections")] : []),
      ...this.#createLinks("Corrects", "correction", observation.supersedes),
      ...(Object.keys(properties).length > 0 ? [createElement("p", {}, ...formatProperties(properties))] : []),
      ...(isSelected
        ? [createElement("p", {}, describeFootprint(observation)), createElement("p", {}, `Id ${id}`)]
        : []),
    ];
    return createElement(
      "tbody",
      { "data-key": id, class: isSelected ? "selected" : "" },
      createRow(OBSERVATION_TITLES, [timeButton, source, kind, value.toFixed(1), payload]),
      notes.length > 0 ? createElement("tr", { class: "notes" }, createElement("td", { colspan: 5 }, ...notes)) : "",
    );
  }
}

/**
 * @param {string} title
 * @param {(Node | string)[]} content
 */
function drawPanel(title, ...content) {
  patchChildren(findElement("#answer"), [createElement("h2", {}, title), ...content]);
}

/**
 * Returns `undefined` if the node does not hold the observation.
 * @param {string} id
 * @returns {Promise<RankedHeader | undefined>}
 */
async function fetchHeader(id) {
  try {
    return { ...(await parseHeaders(await sendRequest(`observations/${id}`))), value: 0 };
  } catch (error) {
    if (!(error instanceof NotFoundError)) throw error;
  }
}

/** @param {Observation} observation */
function describeFootprint({ lat, lon, radius_m, footprint, width_m, media_type }) {
  const shapes = { LineString: `Line ${width_m ?? 0} m wide`, Polygon: "Polygon" };
  return `${footprint ? shapes[footprint.type] : `Disc of radius ${radius_m} m`} at ${lat}, ${lon}; ${media_type}`;
}
