// The properties of an observation as text. Numbers keep their digits, which a double may not hold.

import { createElement } from "./dom.js";

/** @type {WeakMap<object, Map<string, string>>} The text of numbers, by their parent and key. */
const numberTexts = new WeakMap();

/**
 * Parses a JSON response that has headers, so that `formatProperties` can show their numbers.
 * @param {Response} response
 */
export async function parseHeaders(response) {
  /**
   * @this {object}
   * @param {string} key
   * @param {unknown} value
   * @param {{source?: string}} [context] Absent in some browsers from before 2025.
   */
  function recordNumber(key, value, context) {
    if (typeof value !== "number") return value;
    const text = context?.source ?? (Math.abs(value) > Number.MAX_SAFE_INTEGER ? `about ${value}` : String(value));
    if (text !== String(value)) numberTexts.set(this, (numberTexts.get(this) ?? new Map()).set(key, text));
    return value;
  }
  return JSON.parse(await response.text(), recordNumber);
}

/**
 * Returns the JSON of `value`, which is the member `key` of `parent`.
 * @param {object} parent
 * @param {string} key
 * @param {unknown} value
 * @returns {string}
 */
function formatMember(parent, key, value) {
  if (value === null || typeof value !== "object") return numberTexts.get(parent)?.get(key) ?? JSON.stringify(value);
  const isArray = Array.isArray(value);
  const members = Object.entries(value).map(
    ([name, member]) => (isArray ? "" : `${JSON.stringify(name)}:`) + formatMember(value, name, member),
  );
  return isArray ? `[${members}]` : `{${members}}`;
}

/**
 * Each name and value is isolated, so that its writing direction cannot reorder the others.
 * @param {object} properties
 */
export function formatProperties(properties) {
  return Object.entries(properties).flatMap(([name, value], index) => [
    index > 0 ? "; " : "",
    createElement("bdi", {}, name),
    ": ",
    createElement("bdi", {}, typeof value === "string" ? value : formatMember(properties, name, value)),
  ]);
}
