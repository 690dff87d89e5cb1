// Builds DOM elements. Strings always become text nodes, so users' names are never markup.

import { formatLabel } from "./format.js";

const ROWS_PER_BATCH = 250; // laying out all rows of a 5,000-home cell takes 2 s

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createText = (className, text) => createElement("span", { className }, text);

export function createLink(kind, id, text = `${kind} ${id}`) {
  return createElement("a", { href: `#/${kind.toLowerCase()}s/${id}` }, text);
}

export function createNamedLink(kind, id, name) {
  return createLink(kind, id, formatLabel(kind, id, name));
}

export function createHeading(title, subtitle = "") {
  return createElement("h2", {}, title, createElement("small", {}, subtitle));
}

export function createCard(className, ...children) {
  return createElement("section", { className: `card ${className}` }, ...children);
}

/** Return a headline figure. Its `severity` is "good", "warning", "bad" or empty. */
export function createTile(title, className = "") {
  const value = createElement("strong", {}, "–");
  const detail = createElement("p", {});
  return {
    element: createCard(`tile span-3 ${className}`, createElement("h2", {}, title), value, detail),
    setValue(valueText, detailText, severity = "") {
      Object.assign(value, { textContent: valueText, className: severity });
      detail.textContent = detailText;
    },
  };
}

/**
 * Return a table that adds rows as the user scrolls. `columns` maps each heading to a function
 * from an item to a cell's content.
 */
export function createTable(columns) {
  const createRow = (tag, contents) =>
    createElement("tr", {}, ...contents.map((content) => createElement(tag, {}, content)));
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const body = createElement("tbody", {});
  const getContents = (item) => Object.values(columns).map((getContent) => getContent(item));
  const table = createElement("table", {}, head, body);
  const element = createElement("div", { className: "scroll", onscroll: extendRows }, table);
  let items = [];
  let rowLimit = ROWS_PER_BATCH;

  function setItems(newItems) {
    items = newItems;
    while (body.rows.length > items.length) body.deleteRow(-1);
    const rows = items.slice(0, rowLimit).map((item) => createRow("td", getContents(item)));
    rows.forEach((row, index) => mergeRow(body, index, row));
  }

  function extendRows() {
    const isNearEnd = element.scrollHeight - element.scrollTop < 2 * element.clientHeight;
    if (!isNearEnd || rowLimit >= items.length) return;
    rowLimit += ROWS_PER_BATCH;
    setItems(items);
  }

  return { element, setItems };
}

/** Replace only the cells that changed, so that a refresh keeps the focus and the selection. */
function mergeRow(body, rowIndex, row) {
  const oldCells = body.rows[rowIndex]?.cells;
  if (!oldCells) return body.append(row);
  [...row.cells].forEach((cell, index) => {
    if (!cell.isEqualNode(oldCells[index])) oldCells[index].replaceWith(cell);
  });
}
