// The panel that shows the answer to an area query.

/** @import { Answer, RankedHeader } from "./types.d.ts" */
import { sendRequest } from "./api.js";
import { createButton, createElement, createRow, findElement } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatDuration, formatError } from "./format.js";

const MAX_ROW_COUNT = 100;

/** @param {string} text */
export function createWarning(text) {
  return createElement("p", { class: "warning" }, text);
}

/**
 * @param {string} areaName
 * @param {(Node | string)[]} content
 */
export function drawPanel(areaName, ...content) {
  findElement("#answer").replaceChildren(createElement("h2", {}, areaName), ...content);
}

/**
 * @param {string} areaName
 * @param {Answer} answer
 */
export function drawAnswer(areaName, { answered_at, catching_up, coverage, features }) {
  const coverageRows = Object.entries(coverage).map(([kind, { covered_share, observation_count, newest_age_s }]) =>
    createRow("td", [
      kind,
      [createElement("progress", { value: covered_share }), `${(100 * covered_share).toFixed(1)}%`],
      formatCount(observation_count),
      newest_age_s === null ? "–" : `${formatDuration(newest_age_s)} ago`,
    ]),
  );
  const rows = features.slice(0, MAX_ROW_COUNT).map((feature) => createObservationRow(feature.properties));
  const count = rows.length < features.length ? `${rows.length} of ${formatCount(features.length)}` : rows.length;
  const summary = `Useful observations at ${formatDateTime(answered_at)} UTC: ${count}.`;
  drawPanel(
    areaName,
    catching_up ? createWarning("This station is catching up, so the answer may be incomplete.") : "",
    createElement("table", {}, createRow("th", ["Kind", "Covered", "Count", "Newest"]), ...coverageRows),
    createElement("p", { class: "muted" }, summary, createElement("br", {}), "Uncovered ground is unknown, not safe."),
    rows.length > 0
      ? createElement("table", {}, createRow("th", ["Captured", "Source", "Kind", "Value", "Payload"]), ...rows)
      : "",
  );
}

/** @param {RankedHeader} header */
function createObservationRow({ id, captured_at, source, kind, value, size_bytes, media_type, properties }) {
  const button = createButton(formatBytes(size_bytes), `Download (${media_type})`, () => downloadPayload(id));
  const row = createRow("td", [formatDateTime(captured_at).slice(0, -3), source, kind, value.toFixed(1), button]);
  return Object.assign(row, { title: `${id}\n${JSON.stringify(properties)}` });
}

/** @param {string} id */
async function downloadPayload(id) {
  try {
    const response = await sendRequest(`observations/${id}/payload`);
    // The robot's media type is dropped, because a blob URL of type text/html would be a page of this origin.
    const href = URL.createObjectURL(new Blob([await response.blob()], { type: "application/octet-stream" }));
    createElement("a", { href, download: id }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    findElement("#answer h2").after(createWarning(formatError(error)));
  }
}
