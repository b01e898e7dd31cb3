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

/** @param {string} text */
export function createWarning(text) {
  return createElement("p", { class: "warning" }, text);
}

/** @param {(Node | string)[]} titles */
export function createHeaderRow(titles) {
  return createElement("tr", { class: "titles" }, ...titles.map((title) => createElement("th", {}, title)));
}

/**
 * A narrow screen has no room for columns, so each cell carries its column's title.
 * @param {string[]} titles
 * @param {(Node | string | (Node | string)[])[]} cells
 */
export function createRow(titles, cells) {
  const elements = cells.map((cell, index) =>
    createElement("td", { "data-label": titles[index] ?? "" }, ...[cell].flat()),
  );
  return createElement("tr", {}, ...elements);
}

/** @param {string} selector */
export function findElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @param {string} selector */
export function findInput(selector) {
  return /** @type {HTMLInputElement} */ (findElement(selector));
}

/** @param {string} message Stays in view until it is dismissed. An empty one hides the last. */
export function showError(message) {
  findElement("#error span").textContent = message;
  findElement("#error").hidden = message === "";
}
