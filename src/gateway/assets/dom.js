// Builds elements from untrusted text, and updates the document without disturbing the reader.

export const getElement = (selector) => document.querySelector(selector);

// Strings become text nodes, never markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createLabel = (className, text) => createElement("span", className, text);

// On a narrow screen each row is a block, and each cell shows its heading.
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createLabel("muted", emptyText);
  const createCell = (cell, index) => {
    const element = createElement("td", "", cell);
    element.dataset.heading = headings[index];
    return element;
  };
  const header = createElement("tr", "header", ...headings.map((heading) => createElement("th", "", heading)));
  return createElement("table", "", header, ...rows.map((cells) => createElement("tr", "", ...cells.map(createCell))));
}

// `key` identifies it across updates.
export function createDetails(key, summary, content = "") {
  const details = createElement("details", "", createElement("summary", "", ...summary), createElement("div", "", content));
  details.dataset.key = key;
  return details;
}

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// Reuses every node that has a counterpart in `children`, so that it keeps its focus and stays open. A details element
// that is open or focused outlasts its counterpart.
function patchChildren(parent, children) {
  const keys = new Set(children.map(getKey));
  const isObsolete = (node) => node.dataset?.key !== undefined && !keys.has(getKey(node));
  for (const node of [...parent.childNodes].filter(isObsolete)) {
    if (!node.open && !node.contains(document.activeElement)) node.remove();
  }
  const unusedNodes = [...parent.childNodes].filter((node) => !isObsolete(node));
  let previous = null;
  for (const child of children) {
    const index = unusedNodes.findIndex((node) => getKey(node) === getKey(child));
    if (index < 0) {
      previous ? previous.after(child) : parent.prepend(child);
      previous = child;
      continue;
    }
    const skippedNodes = unusedNodes.splice(0, index + 1);
    previous = skippedNodes.pop();
    for (const node of skippedNodes) node.remove();
    patchNode(previous, child);
  }
  for (const node of unusedNodes) node.remove();
}

function patchNode(node, replacement) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== replacement.data) node.data = replacement.data;
    return;
  }
  for (const {name, value} of replacement.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, [...replacement.childNodes]);
}

// While text in the container is selected, it is only marked as frozen, unless `isUrgent`: an outdated value would mislead.
export function updateContent(selector, children, isUrgent = false) {
  const container = getElement(selector);
  const selection = document.getSelection();
  const isFrozen = !isUrgent && !selection.isCollapsed && selection.containsNode(container, true);
  if (container.classList.toggle("frozen", isFrozen)) return;
  patchChildren(container, [...createElement("div", "", ...children).childNodes]);
}
