// The footprints of an answer as shapes on the map. style.css gives each class its look, and hazards a minimum size.

/** @import { Observation, Point } from "./types.d.ts" */
import { createShape } from "./dom.js";

/** In drawing order, so that hazards lie on top. */
export const FOOTPRINT_CLASSES = ["scan", "superseded", "correction", "hazard"];

/** @param {Point[][]} rings */
export const formatRings = (rings) => rings.map((ring) => `M${ring.join(" ")}Z`).join("");

/** @param {Observation} observation */
function classifyObservation({ superseded_by, supersedes, isDistinct }) {
  if (superseded_by?.length) return "superseded";
  if (supersedes?.length) return "correction";
  return isDistinct ? "hazard" : "scan";
}

/**
 * Returns the outline of each edge with its round ends. Unlike a wide stroke, an outline can be hollow.
 * @param {Point[]} points
 * @param {number} radius Half of the line's width.
 */
function formatWideLine(points, radius) {
  const outlines = points.slice(1).map(([endX, endY], index) => {
    const [startX, startY] = points[index];
    const angle = Math.atan2(endY - startY, endX - startX);
    const [x, y] = [radius * Math.sin(angle), -radius * Math.cos(angle)];
    const arc = `A${radius},${radius} 0 0 1`;
    const leftSide = `M${startX + x},${startY + y}L${endX + x},${endY + y}${arc} ${endX - x},${endY - y}`;
    return `${leftSide}L${startX - x},${startY - y}${arc} ${startX + x},${startY + y}Z`;
  });
  return outlines.join("");
}

/**
 * @param {Observation} observation
 * @param {(position: Point) => Point} projectPosition
 */
function createFootprint({ lon, lat, radius_m, footprint, width_m = 0 }, projectPosition) {
  const [cx, cy] = projectPosition([lon, lat]);
  const circle = createShape("circle", { cx, cy });
  circle.style.setProperty("--radius", `${radius_m / 1000}px`);
  if (!footprint) return [circle];
  // The circle stands in for a line or polygon that is too small to see.
  circle.classList.add("marker");
  const attributes =
    footprint.type === "Polygon"
      ? { d: formatRings(footprint.coordinates.map((ring) => ring.map(projectPosition))), "fill-rule": "evenodd" }
      : { d: formatWideLine(footprint.coordinates.map(projectPosition), width_m / 2000), "fill-rule": "nonzero" };
  return [createShape("path", attributes), circle];
}

/**
 * Returns the shapes in drawing order: by class, then the largest first, and the selected one last.
 * @param {Observation[]} observations
 * @param {string} selectedId
 * @param {(position: Point) => Point} projectPosition Converts a longitude and latitude to kilometres on the map.
 */
export function createFootprints(observations, selectedId, projectPosition) {
  const getLayer = (/** @type {Observation} */ observation) =>
    observation.id === selectedId ? Infinity : FOOTPRINT_CLASSES.indexOf(classifyObservation(observation));
  const sorted = observations.toSorted((a, b) => getLayer(a) - getLayer(b) || b.radius_m - a.radius_m);
  return sorted.flatMap((observation) => {
    const shapes = createFootprint(observation, projectPosition);
    for (const { classList } of shapes) {
      classList.add(classifyObservation(observation));
      classList.toggle("pending", observation.isPending);
      classList.toggle("selected", observation.id === selectedId);
    }
    return shapes;
  });
}
