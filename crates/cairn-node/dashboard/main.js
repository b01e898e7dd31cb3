// Signs in, polls the node, and connects the map, the node table and the query panel.

/** @import { FleetNode, Status } from "./types.d.ts" */
import { createWarning, drawAnswer, drawPanel } from "./answer.js";
import { adoptFragmentToken, fetchJson, hasToken, storeToken, UnauthorizedError } from "./api.js";
import { createElement, findElement, findInput } from "./dom.js";
import { computeAgeS, formatBytes, formatCount, formatDateTime, formatDuration, formatError } from "./format.js";
import { FleetMap } from "./map.js";
import { NodeTable } from "./nodes.js";

const MIN_POLL_DELAY_MS = 1000;
const MAX_POLL_DELAY_MS = 60_000;
/** The delay after a refresh, as a multiple of its duration. It bounds the load on a station of a large fleet. */
const POLL_DELAY_FACTOR = 20;
const MAX_DRAWN_OBSERVATION_COUNT = 3000;

const map = new FleetMap(queryArea);
const table = new NodeTable((name) => map.zoomToRobot(name));
const areaInput = findInput("#area-name");
/** @type {number | undefined} */
let drawnManifestNumber;
let latestQueryNumber = 0;

/** @param {string} name */
async function queryArea(name) {
  const queryNumber = ++latestQueryNumber;
  areaInput.value = name;
  map.selectArea(name);
  drawPanel(name, "Querying…");
  try {
    const answer = await fetchJson("query", { area: name });
    if (queryNumber !== latestQueryNumber) return;
    drawAnswer(name, answer);
    map.drawObservations(answer.features.slice(0, MAX_DRAWN_OBSERVATION_COUNT).map((feature) => feature.properties));
  } catch (error) {
    if (queryNumber === latestQueryNumber) drawPanel(name, createWarning(formatError(error)));
  }
}

/**
 * A robot without a report may hold anything, so it never counts as zero.
 * @param {FleetNode[]} nodes
 */
function formatRobotBacklog(nodes) {
  const robots = nodes.filter((node) => node.role === "robot" && !node.revoked);
  const reports = robots.flatMap((robot) => robot.health ?? []);
  const total = formatBytes(reports.reduce((sum, health) => sum + health.backlog_bytes, 0));
  if (reports.length === robots.length) return total;
  return reports.length === 0 ? "unknown" : `${total}, and ${robots.length - reports.length} unknown`;
}

/**
 * @param {Status} status
 * @param {FleetNode[]} nodes
 */
function drawSummary(status, nodes) {
  const members = nodes.filter((node) => !node.revoked);
  const heardNodes = members.filter(({ health }) => health && computeAgeS(health.reported_at, status.time) < 3 * 3600);
  const planRemainingS = computeAgeS(status.time, status.plan_expires_at ?? status.time);
  const figures = {
    "Observations held here": formatCount(status.observation_count),
    ...(status.role === "station"
      ? {
          "Unsaved on robots, at their last reports": formatRobotBacklog(nodes),
          "Nodes heard within 3 h": `${heardNodes.length} of ${members.length}`,
        }
      : { "Unsaved on this node": `${formatBytes(status.backlog.bytes)} (${formatCount(status.backlog.count)})` }),
    "Open links": formatCount(status.open_links.length),
    "Contact plan": planRemainingS > 0 ? `${formatDuration(planRemainingS)} left` : "expired",
  };
  findElement("#figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
  const losses = nodes.flatMap(({ name, health }) =>
    health?.lost_count ? [`node ${name} has lost ${health.lost_count} unsaved observations to corruption`] : [],
  );
  findElement("#warnings").replaceChildren(
    ...[...status.warnings, ...losses].map((warning) => createElement("li", {}, warning)),
  );
  findElement("#node-name").textContent = status.node;
  findElement("#clock").textContent = `${formatDateTime(status.time)} UTC`;
  document.title = `Cairn: ${status.node}`;
}

async function refreshFleet() {
  const [status, { nodes }, schedule] = await Promise.all([
    fetchJson("status"),
    fetchJson("fleet"),
    fetchJson("schedule"),
  ]);
  findElement("main").hidden = false;
  drawSummary(status, nodes);
  table.drawNodes(nodes, schedule, status.time);
  if (status.manifest_number !== drawnManifestNumber) {
    const { features } = await fetchJson("areas");
    const options = features.map((area) => createElement("option", { value: area.properties.name }));
    findElement("#area-names").replaceChildren(...options);
    if (map.drawAreas(features, nodes)) drawnManifestNumber = status.manifest_number;
  }
  map.drawRobots(nodes);
  map.drawCoverage((await fetchJson("coverage")).newest_captured_at, status.time);
}

/** Shows the sign-in form until a token is submitted, or appears in the URL's fragment. */
async function requestToken() {
  const [form, input] = [findElement("#sign-in"), findInput("#token")];
  [form.hidden, findElement("main").hidden] = [false, true];
  input.focus();
  await new Promise((resolve) => {
    addEventListener("hashchange", resolve, { once: true });
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve(storeToken(input.value));
    };
  });
  [form.hidden, input.value] = [true, ""];
}

findElement("#area-form").onsubmit = (event) => {
  event.preventDefault();
  map.zoomToArea(areaInput.value.trim());
  queryArea(areaInput.value.trim());
};
addEventListener("hashchange", adoptFragmentToken);
adoptFragmentToken();

for (;;) {
  if (!hasToken()) await requestToken();
  const startMs = performance.now();
  let delayMs = 0;
  try {
    if (!document.hidden) await refreshFleet();
    findElement("#error").textContent = "";
    delayMs = Math.min((performance.now() - startMs) * POLL_DELAY_FACTOR, MAX_POLL_DELAY_MS);
  } catch (error) {
    const prefix = error instanceof UnauthorizedError ? "" : "This view is stale, because the last refresh failed: ";
    findElement("#error").textContent = prefix + formatError(error);
  }
  if (hasToken()) await new Promise((resolve) => setTimeout(resolve, Math.max(delayMs, MIN_POLL_DELAY_MS)));
}
