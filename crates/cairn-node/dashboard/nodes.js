// The table of nodes: each one's last report, and its scheduled passes.

/** @import { FleetNode, Schedule, Status } from "./types.d.ts" */
import { createButton, createElement, createRow, createShape, findElement, findInput } from "./dom.js";
import { formatAge, formatBytes, formatCount } from "./format.js";
import { isSilent } from "./health.js";
import { patchChildren } from "./patch.js";
import { SortingHeader } from "./sorting.js";
import { Timeline } from "./timeline.js";

/** @param {FleetNode} node */
const getUsedShare = ({ health }) => (health ? health.used_bytes / Math.max(health.capacity_bytes, 1) : 0);

/** @type {{title: string, getKey: (node: FleetNode & {nextPassAt?: string}) => number}[]} */
const COLUMNS = [
  { title: "Node", getKey: () => 0 },
  { title: "Role", getKey: (node) => ["satellite", "robot", "station"].indexOf(node.role) },
  { title: "Last heard", getKey: (node) => (node.health ? -Date.parse(node.health.reported_at) : 0) },
  { title: "Backlog", getKey: (node) => node.health?.backlog_bytes ?? 0 },
  { title: "Storage", getKey: getUsedShare },
  { title: "Next pass", getKey: (node) => Date.parse(node.nextPassAt ?? "9999-01-01") },
];

/**
 * Only a station knows the contacts between other nodes.
 * @param {Status} status
 */
const getPassTitle = ({ role }) => (role === "station" ? "Next pass" : `Next pass with this ${role}`);

export class NodeTable {
  #filter = findInput("#node-filter");
  #axis = createShape("svg", { role: "img", "aria-label": "Scheduled passes, in UTC" });
  #header = new SortingHeader(findElement("#nodes thead"), COLUMNS, 1, () => this.#drawFromTop(), [this.#axis]);
  /** @type {{nodes: FleetNode[], timeline: Timeline, status: Status} | undefined} */
  #data;
  #handleRobotClick;

  /** @param {(name: string) => void} handleRobotClick */
  constructor(handleRobotClick) {
    this.#handleRobotClick = handleRobotClick;
    this.#filter.oninput = () => this.#drawFromTop();
  }

  /**
   * Only a station hears the whole fleet, so another node lists just those that it has heard or will meet.
   * @param {FleetNode[]} members
   * @param {Schedule} schedule
   * @param {Status} status
   */
  drawNodes(members, schedule, status) {
    const timeline = new Timeline(members, schedule, status.time);
    const nodes = members.filter((node) => status.role === "station" || node.health || timeline.hasContacts(node.name));
    this.#data = { nodes, timeline, status };
    findElement(`#nodes th:nth-child(${COLUMNS.length}) button`).textContent = getPassTitle(status);
    this.#axis.replaceChildren(...timeline.createTicks());
    this.#drawRows();
  }

  #drawFromTop() {
    this.#drawRows();
    findElement("#node-scroller").scrollTop = 0;
  }

  #drawRows() {
    if (!this.#data) return;
    const { nodes, timeline, status } = this.#data;
    const text = this.#filter.value.trim().toLowerCase();
    const shownNodes = this.#header.sortRows(
      nodes
        .filter((node) => node.name.toLowerCase().includes(text) || node.role.startsWith(text))
        .map((node) => ({ ...node, nextPassAt: timeline.findNextPass(node.name)?.start_at })),
    );
    patchChildren(
      findElement("#nodes tbody"),
      shownNodes.map((node) => this.#createNodeRow(node, timeline, status)),
    );
    findElement("#node-count").textContent = `${shownNodes.length} of ${nodes.length}`;
  }

  /**
   * @param {FleetNode} node
   * @param {Timeline} timeline
   * @param {Status} status
   */
  #createNodeRow(node, timeline, status) {
    const { name, role, revoked, health } = node;
    const titles = COLUMNS.map((column) => column.title).with(-1, getPassTitle(status));
    const row = createRow(titles, [
      role === "robot" && health?.position
        ? createButton(name, `Show ${name} on the map`, () => this.#handleRobotClick(name))
        : createElement("span", { title: name }, name),
      revoked ? createElement("span", { class: "warning" }, `revoked ${role}`) : role,
      ...createHealthCells(node, status),
      timeline.describeNextPass(name),
      timeline.createStrip(name),
    ]);
    row.dataset.key = name;
    return row;
  }
}

/**
 * @param {FleetNode} node
 * @param {Status} status
 */
function createHealthCells(node, { role, time }) {
  const createFlag = (/** @type {string} */ text) =>
    createElement("span", { class: role === "station" ? "warning" : "muted" }, text);
  if (!node.health) return [createFlag("no report"), "unknown", "unknown"];
  const { reported_at, backlog_bytes, backlog_count, used_bytes, capacity_bytes } = node.health;
  const age = formatAge(reported_at, time);
  return [
    isSilent(node, time) ? createFlag(`${age}, silent`) : age,
    [formatBytes(backlog_bytes), createElement("span", { class: "muted" }, ` (${formatCount(backlog_count)})`)],
    [
      createElement("progress", { value: getUsedShare(node) }),
      `${formatBytes(used_bytes)} of ${formatBytes(capacity_bytes)}`,
    ],
  ];
}
