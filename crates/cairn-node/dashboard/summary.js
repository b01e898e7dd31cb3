// The header, the warnings and the key figures.

/** @import { EntrySummary, FleetNode, Status } from "./types.d.ts" */
import { createElement, findElement } from "./dom.js";
import { describeRecall } from "./entries.js";
import { computeAgeS, formatAge, formatBytes, formatCount, formatDateTime, formatDuration } from "./format.js";
import {
  hasExpiredPlan,
  isNearlyFull,
  isSilent,
  lacksStartedPlan,
  MAX_PLAN_GAP_HOURS,
  SILENCE_HOURS,
} from "./health.js";
import { patchChildren } from "./patch.js";

const MAX_LISTED_NAME_COUNT = 5;

/**
 * @param {Status} status
 * @param {FleetNode[]} nodes
 * @param {EntrySummary} [entries] Only a station has them.
 */
export function drawSummary(status, nodes, entries) {
  const members = nodes.filter((node) => !node.revoked);
  const figures = {
    "Observations held here": formatCount(status.observation_count),
    ...(status.role === "station" ? listFleetFigures(status, members) : listOwnFigures(status)),
    ...(status.role === "station" && { "Entry recall, last 24 h": entries ? describeRecall(entries) : "loading…" }),
    ...(status.catching_up && { "Catching up": describeCatchUp(status) }),
    "Open links": formatCount(status.open_links.length),
    "Contact plan": describePlan(status),
  };
  patchChildren(
    findElement("#figures"),
    Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
  const warnings = [...status.warnings, ...(status.role === "station" ? listFleetWarnings(status, members) : [])];
  patchChildren(
    findElement("#warnings"),
    warnings.map((warning) => createElement("li", {}, warning)),
  );
  patchChildren(findElement("#node-name"), [status.node]);
  findElement("#clock").textContent = `${formatDateTime(status.time)} UTC`;
  document.title = `Cairn: ${status.node}`;
}

/** @param {Status} status */
function describePlan({ role, time, plan_expires_at, coming_passes }) {
  const remainingS = computeAgeS(time, plan_expires_at ?? time);
  if (remainingS > 0) return `${formatDuration(remainingS)} left`;
  if (coming_passes.length === 0) return plan_expires_at ? "expired" : "no contacts";
  // A station's list also has its terrestrial links.
  if (role === "station") return `no pass within ${MAX_PLAN_GAP_HOURS} h`;
  return `next pass in ${formatDuration(computeAgeS(time, coming_passes[0].start_at))}`;
}

/** @param {Status} status */
function describeCatchUp({ missing_count, catch_up_remaining_s }) {
  if (missing_count === 0) return "comparing with stations";
  const estimate = catch_up_remaining_s ? `about ${formatDuration(catch_up_remaining_s)} left` : "no estimate yet";
  return `${formatCount(missing_count)} missing, ${estimate}`;
}

/** @param {Status} status */
function listOwnFigures({ backlog, last_contact_at, time }) {
  return {
    "Unsaved on this node": `${formatBytes(backlog.bytes)} (${formatCount(backlog.count)})`,
    "Last contact": last_contact_at ? formatAge(last_contact_at, time) : "never",
  };
}

/**
 * @param {Status} status
 * @param {FleetNode[]} members
 */
function listFleetFigures(status, members) {
  const heardCount = members.filter((node) => node.health && !isSilent(node, status.time)).length;
  return {
    "Unsaved on robots, as reported": formatRobotBacklog(members.filter((node) => node.role === "robot")),
    [`Nodes heard within ${SILENCE_HOURS} h`]: `${heardCount} of ${members.length}`,
  };
}

/**
 * A robot without a report may hold anything, so it never counts as zero.
 * @param {FleetNode[]} robots
 */
function formatRobotBacklog(robots) {
  const reports = robots.flatMap((robot) => robot.health ?? []);
  if (reports.length === 0) return "unknown";
  const total = formatBytes(reports.reduce((sum, health) => sum + health.backlog_bytes, 0));
  return reports.length === robots.length ? total : `${total}, ${robots.length - reports.length} unknown`;
}

/**
 * @param {Status} status
 * @param {FleetNode[]} members
 */
function listFleetWarnings(status, members) {
  /** @type {[string, (node: FleetNode) => unknown][]} */
  const conditions = [
    [`silent for over ${SILENCE_HOURS} h`, (node) => isSilent(node, status.time)],
    ["the contact plan has expired on", (node) => hasExpiredPlan(node, status.time)],
    [`no pass was planned within ${MAX_PLAN_GAP_HOURS} h of the last report on`, lacksStartedPlan],
    ["storage is full or nearly full on", isNearlyFull],
    ["unsaved observations were lost to corruption on", (node) => node.health?.lost_count],
  ];
  return conditions.flatMap(([description, isAffected]) => {
    const names = members.filter(isAffected).map((node) => node.name);
    const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
    const list =
      names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
    return names.length > 0 ? [`${description}: ${list}`] : [];
  });
}
