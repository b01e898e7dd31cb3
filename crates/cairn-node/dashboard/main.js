// Signs in, polls the node, and connects the map, the tables and the query panel.

/** @import { EntrySummary, FleetNode, Point, Query } from "./types.d.ts" */
import { AnswerPanel, readOpenQuery } from "./answer.js";
import { fetchJson, hasToken } from "./api.js";
import { AreaTable } from "./areas.js";
import { createElement, findElement, findInput } from "./dom.js";
import { EntryTable } from "./entries.js";
import { refreshIntents } from "./intents.js";
import { FleetMap } from "./map.js";
import { NodeTable } from "./nodes.js";
import { PassTable } from "./passes.js";
import { AgeLabel, pollNode } from "./poll.js";
import { startSession } from "./session.js";
import { drawSummary } from "./summary.js";

/** The status is cheap, so it shows within seconds that a node has stopped. */
const STATUS_TIMING = { overdueMs: 4000, maxDelayMs: 2000 };
/** The first coverage of a large survey takes about 15 s. */
const DATA_TIMING = { overdueMs: 30_000 };

/** The areas come in pages, and each evaluates its queries. */
const SURVEY_TIMING = { overdueMs: 300_000, maxDelayMs: 600_000 };

const map = new FleetMap(queryArea, (id) => panel.selectObservation(id));
const panel = new AnswerPanel(map);
const table = new NodeTable((name) => map.selectRobot(name));
const areaTable = new AreaTable(zoomToArea, (surveys) => map.drawSurveys(surveys));
const entryTable = new EntryTable((name) => map.selectRobot(name), showGround);
const passTable = new PassTable();
const reportAges = [new AgeLabel("#entry-age"), new AgeLabel("#pass-age")];
const areaAge = new AgeLabel("#area-age");
const fleetAge = new AgeLabel("#fleet-age");
const areaInput = findInput("#area-name");
/** @type {FleetNode[] | undefined} */
let fleetNodes;
/** @type {EntrySummary | undefined} */
let entrySummary;
/** @type {string[]} */
let areaNames = [];
/** @type {number | undefined} */
let drawnManifestNumber;
let drawnAreaDigest = "";

/** @param {Query} query */
function openQuery(query) {
  resetAnswerDelay();
  panel.openQuery("area" in query ? query.area : "The outlined ground", query);
}

/** @param {string} name */
function queryArea(name) {
  areaInput.value = name;
  openQuery({ area: name });
}

/** @param {string} name */
function zoomToArea(name) {
  map.zoomToGround({ area: name });
  queryArea(name);
}

/** Opens the query that was open before a reload. */
function restoreQuery() {
  const query = readOpenQuery();
  if (!query) return;
  map.zoomToGround(query);
  if ("area" in query) queryArea(query.area);
  else openQuery(query);
}

function queryView() {
  areaInput.value = "";
  openQuery({ geometry: map.getViewPolygon() });
}

/** @param {string | Point} ground An area's name, or a position. */
function showGround(ground) {
  if (typeof ground === "string") return zoomToArea(ground);
  map.zoomToPosition(ground);
  queryView();
}

/** @param {string} text An area's name in any letter case, a part of a name, or "latitude, longitude". */
function searchMap(text) {
  const exactName = areaNames.find((name) => name === text);
  const matches = areaNames.filter((name) => name.toLowerCase().includes(text.toLowerCase()));
  const name = exactName ?? matches.find((name) => matches.length === 1 || name.length === text.length);
  const [lat, lon] = /^(-?[\d.]+)[,\s]+(-?[\d.]+)$/.exec(text)?.slice(1).map(Number) ?? [NaN, NaN];
  if (!name && Math.abs(lat) <= 90 && Math.abs(lon) <= 180) {
    showGround([lon, lat]);
  } else if (!name && matches.length > 1) {
    panel.offerAreas(text, matches, searchMap);
  } else {
    zoomToArea(name ?? text);
  }
}

async function refreshStatus() {
  const status = await fetchJson("status");
  if (fleetNodes) drawSummary(status, fleetNodes, entrySummary);
}

/**
 * @param {FleetNode[]} nodes
 * @returns {Promise<boolean>} False if no position is known to centre the map on.
 */
async function refreshAreas(nodes) {
  const { features } = await fetchJson("areas");
  areaNames = features.map((area) => area.properties.name);
  findElement("#area-names").replaceChildren(...areaNames.map((value) => createElement("option", { value })));
  const hasPositions = map.drawAreas(features, nodes);
  areaTable.setNames(areaNames);
  return hasPositions;
}

async function refreshFleet() {
  const requestedAtMs = Date.now();
  const [status, { nodes }, schedule] = await Promise.all([
    fetchJson("status"),
    fetchJson("fleet"),
    fetchJson("schedule"),
  ]);
  const isFirstRefresh = !fleetNodes;
  fleetNodes = nodes;
  findElement("main").hidden = !hasToken();
  findElement("main").dataset.role = status.role;
  drawSummary(status, nodes, entrySummary);
  table.drawNodes(nodes, schedule, status);
  fleetAge.setRequestTime(requestedAtMs);
  if (status.manifest_number !== drawnManifestNumber && (await refreshAreas(nodes))) {
    drawnManifestNumber = status.manifest_number;
  }
  map.drawRobots(nodes, status.time);
  if (isFirstRefresh) restoreQuery();
  if (status.role === "robot") await refreshIntents();
  const coverage = await fetchJson("coverage");
  // The number of a manifest changes with its first page, and its areas may arrive later.
  if (coverage.area_digest !== drawnAreaDigest) {
    await refreshAreas(nodes);
    map.drawRobots(nodes, status.time);
    drawnAreaDigest = coverage.area_digest;
    resetSurveyDelay();
  }
  map.drawCoverage(coverage, status.time);
}

async function refreshSurveys() {
  const requestedAtMs = Date.now();
  await areaTable.refreshSurveys();
  areaAge.setRequestTime(requestedAtMs);
}

async function refreshReports() {
  if (findElement("main").dataset.role !== "station") return;
  const requestedAtMs = Date.now();
  const [list, { robots }] = await Promise.all([fetchJson("entries?limit=10000"), fetchJson("passes")]);
  entrySummary = list.summary;
  entryTable.drawEntries(list);
  passTable.drawPasses(robots, list.answered_at);
  for (const label of reportAges) label.setRequestTime(requestedAtMs);
}

/** @param {Element} selectedTab */
function showTable(selectedTab) {
  for (const tab of findElement("#table-tabs").children) {
    tab.ariaPressed = String(tab === selectedTab);
    findElement(`#${tab.getAttribute("aria-controls")}`).hidden = tab !== selectedTab;
  }
}

for (const tab of findElement("#table-tabs").children) tab.addEventListener("click", () => showTable(tab));
findElement("#area-form").onsubmit = (event) => {
  event.preventDefault();
  searchMap(areaInput.value.trim());
};
findElement("#area-form").onreset = () => panel.clearPanel();
findElement("#query-view").onclick = queryView;
startSession();
pollNode("its status", refreshStatus, STATUS_TIMING);
pollNode("the fleet", refreshFleet, DATA_TIMING);
pollNode("the entries", refreshReports, DATA_TIMING);
const resetSurveyDelay = pollNode("the areas' coverage", refreshSurveys, SURVEY_TIMING);
const resetAnswerDelay = pollNode("the answer", () => panel.refreshAnswer(), DATA_TIMING);
