// The scheduled passes of each node, as a strip and as text.

/** @import { Contact, FleetNode, Schedule } from "./types.d.ts" */
import { createShape } from "./dom.js";
import { computeAgeS, formatClock, formatDuration } from "./format.js";

const TIMELINE_WIDTH = 1000;
const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 360, 720];
const MAX_TICK_COUNT = 6;

/** Where the pointer last was on a strip. It outlives each timeline, so that a refresh keeps the tooltip. */
const pointer = { name: "", x: 0 };

export class Timeline {
  #startMs;
  #durationMs;
  #now;
  #roles;
  #contactsByNode;

  /**
   * @param {FleetNode[]} nodes
   * @param {Schedule} schedule
   * @param {string} now
   */
  constructor(nodes, schedule, now) {
    this.#startMs = Date.parse(schedule.start_at);
    this.#durationMs = Date.parse(schedule.end_at) - this.#startMs;
    this.#now = now;
    this.#roles = new Map(nodes.map((node) => [node.name, node.role]));
    // The plan keeps the contacts of a revoked node, but none of them takes place.
    const revokedNames = new Set(nodes.filter((node) => node.revoked).map((node) => node.name));
    const contacts = [...schedule.contacts, ...schedule.later_passes].filter(
      (contact) => !contact.nodes.some((name) => revokedNames.has(name)),
    );
    const ends = contacts.flatMap((contact) =>
      contact.nodes.map((name, index) => ({ ...contact, name, peer: contact.nodes[1 - index] })),
    );
    this.#contactsByNode = Map.groupBy(ends, (contact) => contact.name);
  }

  /** @param {string} name */
  hasContacts(name) {
    return this.#contactsByNode.has(name);
  }

  /**
   * Returns the pass that is open or next. A link within a role, such as one between stations, is no pass.
   * @param {string} name
   */
  findNextPass(name) {
    return this.#contactsByNode
      .get(name)
      ?.find((contact) => computeAgeS(contact.end_at, this.#now) < 0 && this.#classifyContact(contact) !== "peer");
  }

  /** @param {string} name */
  describeNextPass(name) {
    const pass = this.findNextPass(name);
    if (!pass) return "none planned";
    const waitS = computeAgeS(this.#now, pass.start_at);
    return `${waitS > 0 ? `in ${formatDuration(waitS)}` : "now"}, ${pass.peer}`;
  }

  createTicks() {
    const stepMs = 60_000 * (TICK_MINUTES.find((step) => 60_000 * step * MAX_TICK_COUNT >= this.#durationMs) ?? 1440);
    return Array.from({ length: MAX_TICK_COUNT }, (_, index) => {
      const timeMs = (Math.ceil(this.#startMs / stepMs) + index) * stepMs;
      const percent = (100 * (timeMs - this.#startMs)) / this.#durationMs;
      return createShape("text", { x: `${percent}%`, y: 12 }, percent > 5 && percent < 95 ? formatClock(timeMs) : "");
    });
  }

  /**
   * Draws one path per class of contact, because an element per contact would make tens of thousands.
   * @param {string} name
   */
  createStrip(name) {
    const contacts = (this.#contactsByNode.get(name) ?? []).filter(
      ({ start_at }) => this.#computeX(start_at) < TIMELINE_WIDTH,
    );
    const paths = [...Map.groupBy(contacts, (contact) => this.#classifyContact(contact))].map(([type, group]) => {
      const [top, bottom] = { robot: [1, 8], station: [8, 14], peer: [14, 16] }[type];
      const boxes = group.map((contact) => {
        const [left, right] = [contact.start_at, contact.end_at].map((time) => this.#computeX(time));
        return `M${left},${top}H${right}V${bottom}H${left}Z`;
      });
      return createShape("path", { class: type, d: boxes.join("") });
    });
    const describeContacts = () =>
      contacts
        .filter(({ start_at, end_at }) => this.#computeX(start_at) <= pointer.x && pointer.x <= this.#computeX(end_at))
        .map(({ peer, start_at, end_at }) => `${peer}: ${formatClock(start_at)}–${formatClock(end_at)}`)
        .join("\n");
    const tooltip = createShape("title", {}, pointer.name === name ? describeContacts() : "");
    const marker = createShape("path", { class: "now", d: `M${this.#computeX(this.#now)},0V16` });
    const attributes = { viewBox: `0 0 ${TIMELINE_WIDTH} 16`, preserveAspectRatio: "none" };
    const strip = createShape("svg", attributes, tooltip, ...paths, marker);
    // The handler may be moved to the strip that is already on the page.
    strip.onpointermove = ({ clientX, currentTarget }) => {
      const shownStrip = /** @type {Element} */ (currentTarget);
      const { left, width } = shownStrip.getBoundingClientRect();
      Object.assign(pointer, { name, x: ((clientX - left) / width) * TIMELINE_WIDTH });
      shownStrip.children[0].textContent = describeContacts();
    };
    return strip;
  }

  /** @param {string} time */
  #computeX(time) {
    return Math.min(Math.max((Date.parse(time) - this.#startMs) / this.#durationMs, 0), 1) * TIMELINE_WIDTH;
  }

  /** @param {Contact} contact */
  #classifyContact(contact) {
    const roles = contact.nodes.map((name) => this.#roles.get(name));
    return roles[0] === roles[1] ? "peer" : roles.includes("robot") ? "robot" : "station";
  }
}
