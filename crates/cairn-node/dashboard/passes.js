// A station's table of what each robot's passes of the last day carried.

/** @import { RobotPasses } from "./types.d.ts" */
import { createElement, createRow, findElement } from "./dom.js";
import { formatAge, formatBytes, formatCount } from "./format.js";
import { patchChildren } from "./patch.js";
import { SortingHeader } from "./sorting.js";

/** @type {{title: string, getKey: (robot: RobotPasses & {name: string}) => number}[]} */
const COLUMNS = [
  { title: "Robot", getKey: () => 0 },
  { title: "Reported", getKey: (robot) => (robot.reported_at ? -Date.parse(robot.reported_at) : 0) },
  { title: "Passes since, unreported", getKey: (robot) => robot.unreported_count + robot.missed_count / 1000 },
  { title: "Missed before", getKey: (robot) => robot.missed_count },
  { title: "Uploaded", getKey: (robot) => -robot.uploaded_bytes / Math.max(robot.planned_up_bytes, 1) },
  { title: "Downloaded", getKey: (robot) => -robot.downloaded_bytes / Math.max(robot.planned_down_bytes, 1) },
];
const TITLES = COLUMNS.map((column) => column.title);

/**
 * @param {number} realBytes
 * @param {number} plannedBytes
 */
function createVolumeCell(realBytes, plannedBytes) {
  const bar = createElement("progress", { value: realBytes / Math.max(plannedBytes, 1) });
  return [bar, `${formatBytes(realBytes)} of ${formatBytes(plannedBytes)} planned`];
}

export class PassTable {
  #header = new SortingHeader(findElement("#passes thead"), COLUMNS, 2, () => this.#drawRows());
  /** @type {RobotPasses[]} */
  #robots = [];
  /** The node's clock. */
  #now = "";

  /**
   * @param {RobotPasses[]} robots
   * @param {string} now
   */
  drawPasses(robots, now) {
    [this.#robots, this.#now] = [robots, now];
    this.#drawRows();
  }

  #drawRows() {
    const robots = this.#header.sortRows(this.#robots.map((robot) => ({ ...robot, name: robot.robot })));
    const rows = robots.map((robot) => this.#createRobotRow(robot));
    patchChildren(findElement("#passes tbody"), rows);
  }

  /** @param {RobotPasses} passes */
  #createRobotRow(passes) {
    const { robot, reported_at, unreported_count, missed_count, pass_count } = passes;
    const reported = [
      `${formatCount(missed_count)} of ${formatCount(pass_count)}`,
      createVolumeCell(passes.uploaded_bytes, passes.planned_up_bytes),
      createVolumeCell(passes.downloaded_bytes, passes.planned_down_bytes),
    ];
    const row = createRow(TITLES, [
      robot,
      reported_at ? formatAge(reported_at, this.#now) : "no report",
      createElement("span", unreported_count > 0 ? { class: "warning" } : {}, formatCount(unreported_count)),
      ...reported.map((cell) => (reported_at ? cell : "unknown")),
    ]);
    row.dataset.key = robot;
    return row;
  }
}
