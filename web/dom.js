// Builds and updates the page's elements. Cluster data becomes only text nodes and attribute values.

/** @typedef {Node | string | false | undefined} Child A false or empty child is skipped. */

/** @param {string} selector */
export const findElement = (selector) => /** @type {HTMLInputElement} */ (document.querySelector(selector));

/**
 * @param {string} tag
 * @param {Record<string, unknown>} attributes `data-key` identifies the element among its siblings across updates.
 * @param {...Child} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/** @param {...Child} children */
export const createHeading = (...children) => createElement("h2", {}, ...children);

/** @param {...Child} children */
export const createParagraph = (...children) => createElement("p", {}, ...children);

/**
 * @param {string} summary
 * @param {...Child} children
 */
export const createDetails = (summary, ...children) =>
  createElement("details", { "data-key": "details" }, createElement("summary", {}, summary), ...children);

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function createTable(headings, rows) {
  const createRow = (/** @type {string} */ tag, /** @type {Child[]} */ cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** @param {Node} node */
const getKey = (node) => (node instanceof HTMLElement && node.dataset.key) || node.nodeName;

/**
 * @param {Node} node
 * @param {Node} model
 */
function updateNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (!(node instanceof Element && model instanceof Element)) {
    node.nodeValue = model.nodeValue;
    return;
  }
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  // The user sets `open`.
  for (const name of node.getAttributeNames()) if (name !== "open" && !model.hasAttribute(name)) node.removeAttribute(name);
  updateChildren(node, [...model.childNodes]);
}

/**
 * Changes only the nodes that differ from `children`, which preserves the selection, the focus and scroll positions.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, children) {
  /** @type {Map<string, ChildNode[]>} */
  const unmatched = new Map();
  for (const node of parent.childNodes) unmatched.set(getKey(node), [...(unmatched.get(getKey(node)) ?? []), node]);
  const nodes = [...createElement("div", {}, ...children).childNodes].map((model) => {
    const node = unmatched.get(getKey(model))?.shift();
    if (node) updateNode(node, model);
    return node ?? model;
  });
  for (const node of [...unmatched.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}
