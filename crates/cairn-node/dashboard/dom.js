// Element construction. A string child becomes a text node, so names are never parsed as markup.

/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} K
 * @param {K} tag
 * @param {Attributes} attributes
 * @param {(Node | string)[]} children
 */
export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} text
 * @param {string} title
 * @param {() => void} handleClick
 */
export function createButton(text, title, handleClick) {
  return Object.assign(createElement("button", { title }, text), { onclick: handleClick });
}

/**
 * @param {"th" | "td"} tag
 * @param {(Node | string | (Node | string)[])[]} cells
 */
export function createRow(tag, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, ...[cell].flat())));
}

/** @param {string} selector */
export function findElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @param {string} selector */
export function findInput(selector) {
  return /** @type {HTMLInputElement} */ (findElement(selector));
}
