// Updates the page in place. An element that stays keeps its hover, its tooltip, the focus and a click in progress.

const HANDLER_NAMES = /** @type {const} */ (["onclick", "onpointermove"]);

/**
 * Makes the children of `parent` equal to `templates`. An existing child is reused if it has the same `data-key`, or else
 * the same index and tag.
 * @param {Element} parent
 * @param {(Node | string)[]} templates
 */
export function patchChildren(parent, templates) {
  const existing = new Map([...parent.childNodes].map((child, index) => [getKey(child, index), child]));
  const children = templates.map((item, index) => {
    const template = typeof item === "string" ? new Text(item) : item;
    const key = getKey(template, index);
    const child = existing.get(key);
    existing.delete(key);
    return child ? patchNode(child, template) : template;
  });
  for (const child of existing.values()) child.remove();
  let next = parent.firstChild;
  for (const child of children) {
    // Moving an element takes its focus away, so its siblings move in its place.
    while (next && next !== child && child.contains(document.activeElement)) {
      const sibling = next;
      next = next.nextSibling;
      sibling.remove();
    }
    if (next === child) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * @param {Node} node
 * @param {number} index
 */
function getKey(node, index) {
  const key = node instanceof Element ? node.getAttribute("data-key") : null;
  return key === null ? `${node.nodeName} at ${index}` : `${node.nodeName} of ${key}`;
}

/**
 * @param {Node} node
 * @param {Node} template Of the same tag.
 */
function patchNode(node, template) {
  if (!(node instanceof HTMLElement || node instanceof SVGElement)) {
    if (node.nodeValue !== template.nodeValue) node.nodeValue = template.nodeValue;
    return node;
  }
  const source = /** @type {HTMLElement} */ (template);
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  for (const name of HANDLER_NAMES) node[name] = source[name];
  patchChildren(node, [...source.childNodes]);
  return node;
}
