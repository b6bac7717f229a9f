// Names and messages come from users, so they enter the document only as text nodes and attribute values.

const SVG_TAGS = new Set(["svg", "rect", "title"]);

/** An attribute or child that is null, undefined or false is left out. `data-key` identifies a row. */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  const isPresent = (value) => value != null && value !== false;
  for (const [name, value] of Object.entries(attributes)) if (isPresent(value)) element.setAttribute(name, value);
  element.append(...children.flat().filter(isPresent));
  return element;
}

/** Each row is [key, ...cells]. On a narrow screen it is a card, in which `data-label` names each cell. */
export function createTable(headings, rows, emptyText) {
  if (!rows.length) return createElement("p", { class: "muted" }, emptyText);
  const createRow = ([key, ...cells]) => createElement("tr", { "data-key": key },
    cells.map((cell, index) => createElement("td", { "data-label": headings[index] }, cell)));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, headings.map((text) => createElement("th", {}, text)))),
    createElement("tbody", {}, rows.map(createRow)));
}

/** Make `parent` show `nodes`, and change only what differs, so that selection, focus and scrolling stay. */
export function updateChildren(parent, nodes) {
  const current = Map.groupBy(parent.childNodes, getKey);
  const children = nodes.map((node) => {
    const match = current.get(getKey(node))?.shift();
    return match ? updateNode(match, node) : node;
  });
  for (const node of [...current.values()].flat()) node.remove();
  const selection = getSelection();
  children.forEach((node, index) => {
    // Moving a node would end a selection in it, so the nodes before it move instead.
    if (node.parentNode === parent && parent.childNodes[index] !== node && selection.containsNode(node, true)) {
      while (parent.childNodes[index] !== node) parent.childNodes[index].remove();
    }
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

const getKey = (node) => `${node.nodeName}/${node.dataset?.key ?? ""}`;

function updateNode(node, model) {
  if (node.isEqualNode(model)) return node;
  if (node.nodeType === Node.TEXT_NODE) return Object.assign(node, { data: model.data });
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  updateChildren(node, [...model.childNodes]);
  return node;
}
