// The footprints of an answer as shapes on the map. style.css gives each class its look, and hazards a minimum size.

/** @import { Observation, Point, Projection } from "./types.d.ts" */
import { createShape } from "./dom.js";

/** In drawing order, so that hazards lie on top. */
export const FOOTPRINT_CLASSES = ["scan", "superseded", "withdrawal", "hazard"];

/** @param {Point[][]} rings */
export const formatRings = (rings) => rings.map((ring) => `M${ring.join(" ")}Z`).join("");

/** @param {Point[]} points */
export function computeBounds(points) {
  let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const [x, y] of points) {
    [left, top, right, bottom] = [Math.min(left, x), Math.min(top, y), Math.max(right, x), Math.max(bottom, y)];
  }
  return { x: (left + right) / 2, y: (top + bottom) / 2, width: right - left, height: bottom - top };
}

/**
 * A correction is itself a hazard unless it withdraws one, as in the keepout mask of the ROS 2 package.
 * @param {Observation} observation
 */
function classifyObservation({ superseded_by, supersedes, properties, isDistinct }) {
  if (superseded_by?.length) return "superseded";
  if (supersedes?.length && properties.withdrawn === true) return "withdrawal";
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
 * Draws in true kilometres at the observation's latitude, and stretches the result into the map's units.
 * @param {Observation} observation
 * @param {Projection} projection
 */
function createFootprint({ lon, lat, radius_m, footprint, width_m = 0 }, { projectPosition, computeStretch }) {
  const stretch = computeStretch(lat);
  const transform = `scale(${stretch} 1)`;
  /** @type {(position: Point) => Point} */
  const projectLocally = (position) => {
    const [x, y] = projectPosition(position);
    return [x / stretch, y];
  };
  /** @type {(centre: Point, radiusKm: number) => SVGCircleElement} */
  const createCircle = ([cx, cy], radiusKm) => {
    const circle = createShape("circle", { cx, cy, transform });
    circle.style.setProperty("--radius", `${radiusKm}px`);
    return circle;
  };
  if (!footprint) return [createCircle(projectLocally([lon, lat]), radius_m / 1000)];
  const isPolygon = footprint.type === "Polygon";
  const rings = (isPolygon ? footprint.coordinates : [footprint.coordinates]).map((ring) => ring.map(projectLocally));
  // The circle stands in for a line or polygon that is too small to see. That may lie far from the put's position.
  const { x, y, width, height } = computeBounds(rings[0]);
  const marker = createCircle([x, y], Math.max(width, height) / 2 + width_m / 2000);
  marker.classList.add("marker");
  const attributes = isPolygon
    ? { d: formatRings(rings), "fill-rule": "evenodd" }
    : { d: formatWideLine(rings[0], width_m / 2000), "fill-rule": "nonzero" };
  return [createShape("path", { ...attributes, transform }), marker];
}

/**
 * Returns the shapes in drawing order: by class, then the largest first, and the selected one last.
 * @param {Observation[]} observations
 * @param {string} selectedId
 * @param {Projection} projection
 */
export function createFootprints(observations, selectedId, projection) {
  const getLayer = (/** @type {Observation} */ observation) =>
    observation.id === selectedId ? Infinity : FOOTPRINT_CLASSES.indexOf(classifyObservation(observation));
  const sorted = observations.toSorted((a, b) => getLayer(a) - getLayer(b) || b.radius_m - a.radius_m);
  return sorted.flatMap((observation) => {
    const shapes = createFootprint(observation, projection);
    for (const { classList, dataset } of shapes) {
      dataset.id = observation.id;
      classList.add(classifyObservation(observation));
      classList.toggle("pending", observation.isPending);
      classList.toggle("selected", observation.id === selectedId);
    }
    return shapes;
  });
}
