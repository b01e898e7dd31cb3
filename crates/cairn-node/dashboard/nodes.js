// The table of nodes: each one's last report, and a timeline of its scheduled passes.

/** @import { Contact, FleetNode, Schedule } from "./types.d.ts" */
import { createButton, createElement, createRow, createShape, findElement, findInput } from "./dom.js";
import { computeAgeS, formatBytes, formatClock, formatCount, formatDuration } from "./format.js";

const TIMELINE_WIDTH = 1000;
const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 360, 720];
const MAX_TICK_COUNT = 8;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/** @param {FleetNode} node */
const getUsedShare = ({ health }) => (health ? health.used_bytes / Math.max(health.capacity_bytes, 1) : 0);

/**
 * Rows sort by descending key, which puts those that need attention first, and then by name.
 * @type {{title: string, getKey: (node: FleetNode) => number}[]}
 */
const COLUMNS = [
  { title: "Node", getKey: () => 0 },
  { title: "Role", getKey: (node) => ["satellite", "robot", "station"].indexOf(node.role) },
  { title: "Last heard", getKey: (node) => (node.health ? -Date.parse(node.health.reported_at) : 0) },
  { title: "Backlog", getKey: (node) => node.health?.backlog_bytes ?? 0 },
  { title: "Storage", getKey: getUsedShare },
];

export class NodeTable {
  #filter = findInput("#node-filter");
  #axis = createShape("svg", { role: "img", "aria-label": "Scheduled passes, in UTC" });
  #sortColumn = COLUMNS[1];
  /** @type {{node: FleetNode, element: HTMLElement}[]} */
  #rows = [];
  #handleRobotClick;

  /** @param {(name: string) => void} handleRobotClick */
  constructor(handleRobotClick) {
    this.#handleRobotClick = handleRobotClick;
    this.#filter.oninput = () => this.#arrangeRows();
    const buttons = COLUMNS.map((column) =>
      createButton(column.title, "Sort by this column", () => {
        this.#sortColumn = column;
        this.#arrangeRows();
      }),
    );
    findElement("#nodes thead").replaceChildren(createRow("th", [...buttons, this.#axis]));
  }

  /**
   * @param {FleetNode[]} nodes
   * @param {Schedule} schedule
   * @param {string} now
   */
  drawNodes(nodes, schedule, now) {
    const timeline = new Timeline(nodes, schedule, now);
    this.#axis.replaceChildren(...timeline.createTicks());
    this.#rows = nodes.map((node) => {
      const { name, role, revoked, health } = node;
      const cells = [
        role === "robot" && health?.position && !revoked
          ? createButton(name, `Show ${name} on the map`, () => this.#handleRobotClick(name))
          : createElement("span", { title: name }, name),
        revoked ? createElement("span", { class: "warning" }, `revoked ${role}`) : role,
        ...createHealthCells(node, now),
        timeline.createStrip(name),
      ];
      return { node, element: createRow("td", cells) };
    });
    this.#arrangeRows();
  }

  #arrangeRows() {
    const [text, { getKey }] = [this.#filter.value.trim().toLowerCase(), this.#sortColumn];
    const rows = this.#rows.filter(({ node }) => node.name.toLowerCase().includes(text) || node.role.startsWith(text));
    rows.sort((a, b) => getKey(b.node) - getKey(a.node) || COLLATOR.compare(a.node.name, b.node.name));
    findElement("#nodes tbody").replaceChildren(...rows.map((row) => row.element));
    findElement("#node-count").textContent = `${rows.length} of ${this.#rows.length}`;
    document.querySelectorAll("#nodes th").forEach((cell, index) => {
      cell.ariaSort = COLUMNS[index] !== this.#sortColumn ? null : index === 0 ? "ascending" : "descending";
    });
  }
}

/**
 * @param {FleetNode} node
 * @param {string} now
 */
function createHealthCells(node, now) {
  if (!node.health) return [createElement("span", { class: "warning" }, "no report"), "unknown", "unknown"];
  const { reported_at, backlog_bytes, backlog_count, used_bytes, capacity_bytes } = node.health;
  return [
    `${formatDuration(computeAgeS(reported_at, now))} ago`,
    [formatBytes(backlog_bytes), createElement("span", { class: "muted" }, ` (${formatCount(backlog_count)})`)],
    [
      createElement("progress", { value: getUsedShare(node) }),
      `${formatBytes(used_bytes)} of ${formatBytes(capacity_bytes)}`,
    ],
  ];
}

class Timeline {
  /**
   * @param {FleetNode[]} nodes
   * @param {Schedule} schedule
   * @param {string} now
   */
  constructor(nodes, schedule, now) {
    this.startMs = Date.parse(schedule.start_at);
    this.durationMs = Date.parse(schedule.end_at) - this.startMs;
    this.now = now;
    this.roles = new Map(nodes.map((node) => [node.name, node.role]));
    const ends = schedule.contacts.flatMap((contact) =>
      contact.nodes.map((name, index) => ({ ...contact, name, peer: contact.nodes[1 - index] })),
    );
    this.contactsByNode = Map.groupBy(ends, (contact) => contact.name);
  }

  /** @param {string} time */
  computeX(time) {
    return Math.min(Math.max((Date.parse(time) - this.startMs) / this.durationMs, 0), 1) * TIMELINE_WIDTH;
  }

  createTicks() {
    const stepMs = 60_000 * (TICK_MINUTES.find((step) => 60_000 * step * MAX_TICK_COUNT >= this.durationMs) ?? 1440);
    return Array.from({ length: MAX_TICK_COUNT }, (_, index) => {
      const timeMs = (Math.ceil(this.startMs / stepMs) + index) * stepMs;
      const percent = (100 * (timeMs - this.startMs)) / this.durationMs;
      return createShape("text", { x: `${percent}%`, y: 12 }, percent > 3 && percent < 97 ? formatClock(timeMs) : "");
    });
  }

  /** @param {Contact} contact */
  classifyContact(contact) {
    const roles = contact.nodes.map((name) => this.roles.get(name));
    return roles[0] === roles[1] ? "peer" : roles.includes("robot") ? "robot" : "station";
  }

  /**
   * Draws one path per class of contact, because an element per contact would make tens of thousands.
   * @param {string} name
   */
  createStrip(name) {
    const contacts = this.contactsByNode.get(name) ?? [];
    const paths = [...Map.groupBy(contacts, (contact) => this.classifyContact(contact))].map(([type, group]) => {
      const [top, bottom] = { robot: [1, 8], station: [8, 14], peer: [14, 16] }[type];
      const boxes = group.map((contact) => {
        const [left, right] = [this.computeX(contact.start_at), this.computeX(contact.end_at)];
        return `M${left},${top}H${right}V${bottom}H${left}Z`;
      });
      return createShape("path", { class: type, d: boxes.join("") });
    });
    const tooltip = createShape("title", {});
    const marker = createShape("path", { class: "now", d: `M${this.computeX(this.now)},0V16` });
    const attributes = { viewBox: `0 0 ${TIMELINE_WIDTH} 16`, preserveAspectRatio: "none" };
    const strip = createShape("svg", attributes, tooltip, ...paths, marker);
    strip.onpointermove = ({ clientX }) => {
      const { left, width } = strip.getBoundingClientRect();
      const x = ((clientX - left) / width) * TIMELINE_WIDTH;
      tooltip.textContent = contacts
        .filter((contact) => this.computeX(contact.start_at) <= x && x <= this.computeX(contact.end_at))
        .map(({ peer, start_at, end_at }) => `${peer}: ${formatClock(start_at)}–${formatClock(end_at)}`)
        .join("\n");
    };
    return strip;
  }
}
