// The map: areas by coverage age, robots, and the observations of the selected area.
//
// Map units are kilometres in an equirectangular projection around the survey's centre, with y growing southwards.
// The view rescales x, so that shapes and distances are true at the latitude of its own centre.

/** @import { Area, AreaSurvey, Coverage, FleetNode, Observation, Point, Query } from "./types.d.ts" */
import { createElement, createShape, findElement } from "./dom.js";
import { computeBounds, createFootprints, FOOTPRINT_CLASSES, formatRings } from "./footprints.js";
import { computeAgeS, formatDateTime } from "./format.js";
import { isSilent } from "./health.js";
import { patchChildren } from "./patch.js";

const KM_PER_DEGREE = 111.195;
/** With more names in view, none is shown. */
const MAX_LABEL_COUNT = 120;
const LABEL_CHARACTER_PX = { width: 7.5, height: 16 };
/** Bounds the stretch of the projection, which is infinite at a pole. */
const MAX_LATITUDE = 89.9;
const DRAG_THRESHOLD_PX = 4;
/** Pixels per kilometre at which a valley fills the map. */
const VALLEY_SCALE = 40;
/** Chromium paints nothing that is over twice this far from the origin of a group. */
const MAX_OFFSET_PX = 2 ** 24;
const AGE_CLASSES = [
  { maxAgeS: 3600, label: "under 1 h" },
  { maxAgeS: 21_600, label: "6 h" },
  { maxAgeS: 86_400, label: "24 h" },
  { maxAgeS: Infinity, label: "older" },
];

const SHARE_CLASSES = [
  { maxShare: 0.1, label: "under 10%" },
  { maxShare: 0.5, label: "50%" },
  { maxShare: 0.9, label: "90%" },
  { maxShare: Infinity, label: "more" },
];

/** @param {number} degrees */
const convertToRadians = (degrees) => (degrees * Math.PI) / 180;

/** @param {number} lat */
const computeKmPerDegreeEast = (lat) =>
  KM_PER_DEGREE * Math.cos(convertToRadians(Math.min(Math.abs(lat), MAX_LATITUDE)));

/** @param {number} lon */
const wrapLongitude = (lon) => lon - 360 * Math.round(lon / 360);

/**
 * Rounds down to 1, 2 or 5 times a power of ten.
 * @param {number} value
 */
function roundStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([5, 2].find((factor) => factor * power <= value) ?? 1);
}

/** @param {FleetNode[]} nodes */
function listRobots(nodes) {
  return nodes.flatMap((node) => {
    const position = node.role === "robot" ? node.health?.position : null;
    return position ? [{ node, position: /** @type {Point} */ ([position.lon, position.lat]) }] : [];
  });
}

export class FleetMap {
  #element = findElement("#map");
  #origin = { lon: 0, lat: 0 };
  /** The point at the centre of the element, and pixels per kilometre. */
  #view = { x: 0, y: 0, scale: 1 };
  /** Until the user pans or zooms, the view follows the extent of the data. */
  #isFollowingExtent = true;
  #selectedArea = "";
  /** @type {Point[][]} The rings of a searched view, in longitude and latitude. */
  #searchedRings = [];
  #selectedRobot = "";
  /** @type {Map<string, {shape: SVGPathElement, points: Point[], labelPoint: Point}>} */
  #areas = new Map();
  /** @type {Map<string, Point>} */
  #robots = new Map();
  /** @type {[observations: Observation[], selectedId: string]} */
  #drawnObservations = [[], ""];

  /**
   * @param {(name: string) => void} handleAreaClick
   * @param {(id: string) => void} handleObservationClick
   */
  constructor(handleAreaClick, handleObservationClick) {
    const element = this.#element;
    let dragDistancePx = 0;
    element.addEventListener("pointerdown", () => (dragDistancePx = 0));
    element.addEventListener("pointermove", ({ buttons, movementX, movementY }) => {
      if (buttons !== 1) return;
      dragDistancePx += Math.hypot(movementX, movementY);
      const { x, y, scale } = this.#view;
      this.#setView(x - movementX / this.#computeScaleX(y, scale), y - movementY / scale, scale);
    });
    element.addEventListener("click", ({ clientX, clientY }) => {
      if (dragDistancePx >= DRAG_THRESHOLD_PX) return;
      // Footprints are targets only here, so that they hide no area's tooltip. A robot's marker can hide a small area.
      element.classList.add("hit-test");
      const shapes = document.elementsFromPoint(clientX, clientY);
      element.classList.remove("hit-test");
      const findValue = (/** @type {string} */ name) => shapes.map((shape) => shape.getAttribute(name)).find(Boolean);
      const [id, name] = [findValue("data-id"), findValue("data-area")];
      // A second click passes through a large hazard, to the areas that it covers.
      if (id && (id !== this.#drawnObservations[1] || name === this.#selectedArea)) handleObservationClick(id);
      else if (name) handleAreaClick(name);
    });
    element.addEventListener("wheel", (event) => {
      event.preventDefault();
      const { left, top, width, height } = element.getBoundingClientRect();
      this.#zoomAt(2 ** (-event.deltaY / 250), event.clientX - left - width / 2, event.clientY - top - height / 2);
    });
    findElement("#zoom-in").onclick = () => this.#zoomAt(2, 0, 0);
    findElement("#zoom-out").onclick = () => this.#zoomAt(0.5, 0, 0);
    findElement("#zoom-all").onclick = () => this.#fitExtent();
    const observer = new ResizeObserver(() => this.#updateView());
    for (const selector of ["#map-panel", "#map-legend"]) observer.observe(findElement(selector));
    findElement("#map-legend").append(
      ...AGE_CLASSES.map(({ label }, index) => createElement("span", { class: `key by-age age-${index}` }, label)),
      ...SHARE_CLASSES.map(({ label }, index) =>
        createElement("span", { class: "key by-share", "data-share": index }, label),
      ),
      createElement("span", { class: "key age-none" }, "no observation"),
      createElement("span", { class: "key robot" }, "robot"),
      createElement("span", { class: "key silent" }, "silent"),
      createElement("span", { class: "key revoked" }, "revoked"),
      ...FOOTPRINT_CLASSES.toReversed().map((name) => createElement("span", { class: `key footprint ${name}` }, name)),
      createElement("span", { class: "key footprint hazard pending" }, "pending"),
    );
  }

  /**
   * Until the user moves the map, it also centres the projection, on the mean direction so that a survey can span the
   * antimeridian.
   * @param {Area[]} areas
   * @param {FleetNode[]} nodes
   * @returns {boolean} False if no position is known to centre on.
   */
  drawAreas(areas, nodes) {
    const positions = areas.flatMap((area) => area.geometry.coordinates.flat(2));
    positions.push(...listRobots(nodes).map((robot) => robot.position));
    let [sine, cosine, meanLat] = [0, 0, 0];
    for (const [lon, lat] of positions) {
      sine += Math.sin(convertToRadians(lon));
      cosine += Math.cos(convertToRadians(lon));
      meanLat += lat / positions.length;
    }
    if (this.#isFollowingExtent) this.#origin = { lon: Math.atan2(sine, cosine) / convertToRadians(1), lat: meanLat };
    this.#areas.clear();
    for (const { properties, geometry } of areas) {
      const rings = this.#projectRings(geometry.coordinates.flat());
      const attributes = { d: formatRings(rings), "data-area": properties.name };
      const [shape, points] = [createShape("path", { ...attributes, class: "age-none" }), rings.flat()];
      const { x, y } = computeBounds(points);
      this.#areas.set(properties.name, { shape, points, labelPoint: [x, y] });
    }
    findElement("#map-areas").replaceChildren(...[...this.#areas.values()].map((area) => area.shape));
    this.#drawSelection();
    this.drawObservations(...this.#drawnObservations);
    findElement("#map-legend").ariaBusy = "true";
    return positions.length > 0;
  }

  /**
   * @param {Coverage} coverage
   * @param {string} now
   */
  drawCoverage({ newest_captured_at, only_future_captures }, now) {
    findElement("#map-legend").ariaBusy = null;
    const times = new Map(Object.entries(newest_captured_at));
    for (const [name, { shape }] of this.#areas) {
      const time = times.get(name);
      const isCovered = time !== undefined || only_future_captures.includes(name);
      // A capture in the future has no age, so it counts as old.
      const ageS = time ? computeAgeS(time, now) : Number.MAX_VALUE;
      const ageClass = isCovered ? AGE_CLASSES.findIndex(({ maxAgeS }) => ageS < maxAgeS) : "none";
      // An area that gains coverage moves above its neighbours.
      if (isCovered && shape.classList.contains("age-none")) shape.parentElement?.append(shape);
      shape.classList.replace(shape.classList[0], `age-${ageClass}`);
      const undatedText = isCovered ? "only observations that are dated in the future" : "no observation";
      const description = time ? `newest observation at ${formatDateTime(time)} UTC` : undatedText;
      patchChildren(shape, [createShape("title", {}, `${name}: ${description}`)]);
    }
  }

  /** @param {Map<string, AreaSurvey>} surveys By name. An area without one is drawn as loading. */
  drawSurveys(surveys) {
    for (const [name, { shape }] of this.#areas) {
      const share = surveys.get(name)?.knownShare;
      if (share !== undefined)
        shape.dataset.share = String(SHARE_CLASSES.findIndex(({ maxShare }) => share < maxShare));
    }
  }

  /**
   * @param {FleetNode[]} nodes
   * @param {string} now
   */
  drawRobots(nodes, now) {
    const robots = listRobots(nodes);
    this.#robots = new Map(robots.map(({ node, position }) => [node.name, this.#projectPosition(position)]));
    const markers = robots.map(({ node }) => {
      const state = isSilent(node, now) ? "silent" : "robot";
      const attributes = { "data-key": node.name, class: node.revoked ? "revoked" : state };
      const d = `M${this.#robots.get(node.name)}h0.001`;
      return createShape("path", { ...attributes, d }, createShape("title", {}, node.name));
    });
    patchChildren(findElement("#map-robots"), markers);
    this.#updateView();
  }

  /**
   * @param {Observation[]} observations
   * @param {string} selectedId
   */
  drawObservations(observations, selectedId) {
    this.#drawnObservations = [observations, selectedId];
    const shapes = createFootprints(observations, selectedId, {
      projectPosition: (position) => this.#projectPosition(position),
      computeStretch: (lat) => this.#computeStretch(lat),
    });
    // Scans lie under the robots and the names, and all other shapes above them.
    const isScan = (/** @type {Element} */ shape) => shape.matches(".scan:not(.selected)");
    findElement("#map-scans").replaceChildren(...shapes.filter(isScan));
    findElement("#map-observations").replaceChildren(...shapes.filter((shape) => !isScan(shape)));
  }

  /**
   * Outlines the ground of `query`.
   * @param {Query} query With an empty `area` for none.
   */
  selectGround(query) {
    [this.#selectedArea, this.#searchedRings] = "area" in query ? [query.area, []] : ["", query.geometry.coordinates];
    this.#drawSelection();
  }

  #drawSelection() {
    for (const [name, { shape }] of this.#areas) shape.classList.toggle("selected", name === this.#selectedArea);
    findElement("#map-searched").setAttribute("d", formatRings(this.#projectRings(this.#searchedRings)));
    this.#drawView();
  }

  /** Returns the visible ground as a GeoJSON Polygon. */
  getViewPolygon() {
    const { x, y, scale } = this.#view;
    const { width, height } = this.#element.getBoundingClientRect();
    // An edge of over 180 degrees would go the other way around the world.
    const halfWidthDegrees = Math.min(width / 2 / this.#computeScaleX(y, scale) / this.#getKmPerDegreeEast(), 89);
    const centerLon = this.#origin.lon + x / this.#getKmPerDegreeEast();
    const ring = [
      [-1, 1],
      [1, 1],
      [1, -1],
      [-1, -1],
      [-1, 1],
    ].map(([east, south]) => {
      const lat = this.#origin.lat - (y + (south * height) / 2 / scale) / KM_PER_DEGREE;
      const lon = wrapLongitude(centerLon + east * halfWidthDegrees);
      return /** @type {Point} */ ([lon, Math.min(Math.max(lat, -90), 90)]);
    });
    return { type: "Polygon", coordinates: [ring] };
  }

  /** @param {Query} query */
  zoomToGround(query) {
    if ("area" in query) this.#fitPoints(this.#areas.get(query.area)?.points ?? []);
    else this.#fitPoints(this.#projectRings(query.geometry.coordinates).flat());
  }

  /** @param {Point} position Longitude and latitude. */
  zoomToPosition(position) {
    this.#setView(...this.#projectPosition(position), VALLEY_SCALE);
  }

  /**
   * Highlights the robot, and brings it into view.
   * @param {string} name
   */
  selectRobot(name) {
    this.#selectedRobot = name;
    const point = this.#robots.get(name);
    if (point) this.#setView(...point, Math.max(this.#view.scale, VALLEY_SCALE));
    this.#element.scrollIntoView({ block: "nearest" });
  }

  /** @param {Point[][]} rings */
  #projectRings(rings) {
    return rings.map((ring) => ring.map((position) => this.#projectPosition(position)));
  }

  /**
   * @param {Point} position Longitude and latitude.
   * @returns {Point}
   */
  #projectPosition([lon, lat]) {
    const x = wrapLongitude(lon - this.#origin.lon) * this.#getKmPerDegreeEast();
    return [x, (this.#origin.lat - lat) * KM_PER_DEGREE];
  }

  #getKmPerDegreeEast() {
    return computeKmPerDegreeEast(this.#origin.lat);
  }

  /**
   * Returns the map units per kilometre eastwards at `lat`.
   * @param {number} lat
   */
  #computeStretch(lat) {
    return this.#getKmPerDegreeEast() / computeKmPerDegreeEast(lat);
  }

  /**
   * Returns the pixels per map unit along x, in a view that is centred on `y`.
   * @param {number} y
   * @param {number} scale
   */
  #computeScaleX(y, scale) {
    return scale / this.#computeStretch(this.#origin.lat - y / KM_PER_DEGREE);
  }

  /**
   * Returns the highest scale at which a view that is centred on the point can be painted.
   * @param {number} x
   * @param {number} y
   */
  #computeMaxScale(x, y) {
    return MAX_OFFSET_PX / Math.hypot(x * this.#computeScaleX(y, 1), y);
  }

  #updateView() {
    if (this.#isFollowingExtent) this.#fitExtent();
    else this.#drawView();
  }

  #fitExtent() {
    this.#fitPoints([...this.#areas.values()].flatMap((area) => area.points).concat([...this.#robots.values()]));
    this.#isFollowingExtent = true;
  }

  /** @param {Point[]} points */
  #fitPoints(points) {
    if (points.length === 0) return;
    const [{ x, y, width, height }, size] = [computeBounds(points), this.#element.getBoundingClientRect()];
    const widthKm = width * this.#computeScaleX(y, 1);
    this.#setView(x, y, Math.min((0.85 * size.width) / (widthKm || 1), (0.8 * size.height) / (height || 1)));
  }

  /**
   * Keeps the point at the offset from the centre, in pixels, in place.
   * @param {number} factor
   * @param {number} offsetX
   * @param {number} offsetY
   */
  #zoomAt(factor, offsetX, offsetY) {
    const { x, y, scale } = this.#view;
    const newScale = Math.min(Math.max(scale * factor, 0.02), 5000, this.#computeMaxScale(x, y));
    const newY = y + offsetY / scale - offsetY / newScale;
    const newX = x + offsetX / this.#computeScaleX(y, scale) - offsetX / this.#computeScaleX(newY, newScale);
    this.#setView(newX, newY, newScale);
  }

  /**
   * @param {number} x
   * @param {number} y
   * @param {number} scale 0 while the element is hidden.
   */
  #setView(x, y, scale) {
    [this.#view, this.#isFollowingExtent] = [{ x, y, scale: Math.min(scale || 1, this.#computeMaxScale(x, y)) }, false];
    this.#drawView();
  }

  #drawView() {
    const [{ x, y, scale }, { width, height }] = [this.#view, this.#element.getBoundingClientRect()];
    const scaleX = this.#computeScaleX(y, scale);
    const [left, top] = [width / 2 - x * scaleX, height / 2 - y * scale];
    for (const selector of ["#map-content", "#map-observations"]) {
      findElement(selector).setAttribute("transform", `translate(${left} ${top}) scale(${scaleX} ${scale})`);
    }
    for (const selector of ["#map-scans", "#map-observations"]) {
      findElement(selector).style.setProperty("--pixel", `${1 / scale}px`);
    }
    findElement("#map-robots").setAttribute("stroke-width", String(Math.min(2 + scale, 10)));
    // A wide outline keeps the colour of an area visible when it is smaller than a marker.
    findElement("#map-areas").setAttribute("stroke-width", String(Math.max(6 - 2 * scale, 1.5)));

    const selectedPoint = this.#robots.get(this.#selectedRobot);
    findElement("#map-selection").setAttribute("d", selectedPoint ? `M${selectedPoint}h0.001` : "");

    const areaLabels = [...this.#areas].map(([name, area]) => /** @type {const} */ ([name, area.labelPoint]));
    const isSelected = (/** @type {{name: string}} */ { name }) =>
      name === this.#selectedRobot || name === this.#selectedArea;
    const labels = [...this.#robots, ...areaLabels]
      .map(([name, point]) => ({
        name,
        x: left + point[0] * scaleX,
        y: top + point[1] * scale - (name === this.#selectedRobot ? 17 : 9),
      }))
      .filter((label) => label.x > 0 && label.x < width && label.y > 0 && label.y < height);
    const shownLabels = removeOverlaps([
      ...labels.filter(isSelected),
      ...(labels.length <= MAX_LABEL_COUNT ? labels : []),
    ]);
    findElement("#map-labels").replaceChildren(
      ...shownLabels.map(({ name, ...point }) =>
        createShape("text", { ...point, class: isSelected({ name }) ? "selected" : "" }, name),
      ),
    );

    findElement("#map-graticule").replaceChildren(
      ...listGraticuleLines(this.#origin.lon, left, scaleX * this.#getKmPerDegreeEast(), width).flatMap((line) => [
        createShape("path", { d: `M${line.offsetPx},0V${height}` }),
        createShape("text", { x: line.offsetPx + 4, y: 14 }, formatDegrees(wrapLongitude(line.degrees), "EW")),
      ]),
      ...listGraticuleLines(-this.#origin.lat, top, scale * KM_PER_DEGREE, height)
        .filter((line) => Math.abs(line.degrees) <= 90)
        .flatMap((line) => [
          createShape("path", { d: `M0,${line.offsetPx}H${width}` }),
          createShape("text", { x: 6, y: line.offsetPx - 4 }, formatDegrees(line.degrees, "SN")),
        ]),
    );

    const [scaleBar, lengthKm] = [findElement("#map-scale"), roundStep(140 / scale)];
    scaleBar.textContent = lengthKm < 1 ? `${Math.round(lengthKm * 1000)} m` : `${lengthKm} km`;
    scaleBar.style.width = `${lengthKm * scale}px`;
  }
}

/**
 * Keeps each label that overlaps no earlier one that is kept.
 * @param {{name: string, x: number, y: number}[]} labels
 */
function removeOverlaps(labels) {
  /** @type {typeof labels} */
  const keptLabels = [];
  for (const label of labels) {
    const hasOverlap = keptLabels.some(
      ({ name, x, y }) =>
        Math.abs(y - label.y) < LABEL_CHARACTER_PX.height &&
        2 * Math.abs(x - label.x) < (name.length + label.name.length) * LABEL_CHARACTER_PX.width,
    );
    if (!hasOverlap) keptLabels.push(label);
  }
  return keptLabels;
}

/**
 * Returns the round coordinates along one axis of the element, on which `originDegrees` is at `originPx`.
 * @param {number} originDegrees
 * @param {number} originPx
 * @param {number} pixelsPerDegree
 * @param {number} lengthPx
 */
function listGraticuleLines(originDegrees, originPx, pixelsPerDegree, lengthPx) {
  const step = roundStep(260 / pixelsPerDegree);
  const firstIndex = Math.ceil((originDegrees - originPx / pixelsPerDegree) / step);
  return Array.from({ length: Math.ceil(lengthPx / pixelsPerDegree / step) }, (_, index) => {
    const degrees = (firstIndex + index) * step;
    return { degrees, offsetPx: originPx + (degrees - originDegrees) * pixelsPerDegree };
  });
}

/**
 * @param {number} degrees
 * @param {string} suffixes For positive and negative values.
 */
function formatDegrees(degrees, suffixes) {
  return `${Number(Math.abs(degrees).toFixed(5))}°${suffixes[degrees < 0 ? 1 : 0]}`;
}
