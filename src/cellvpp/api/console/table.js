// A table that sorts, and that adds rows as the user scrolls.

import { createButton, createElement, createNote, preserveFocus } from "./elements.js";

const ROWS_PER_BATCH = 250; // laying out all rows of a 5,000-home cell takes 2 s

export function createSortableColumn(getSortKey, format = String) {
  return Object.assign((item) => format(getSortKey(item), item), { getSortKey });
}

/** Return `items` in the order of `sign` times their keys, with missing keys last. */
function sortItems(items, { getSortKey, sign }) {
  return items.toSorted((leftItem, rightItem) => {
    const [left, right] = [getSortKey(leftItem), getSortKey(rightItem)];
    return (left === null) - (right === null) || sign * ((left > right) - (left < right));
  });
}

/** Replace only the cells that changed, so that a refresh keeps the focus and the selection. */
function mergeRow(body, rowIndex, row) {
  const oldCells = body.rows[rowIndex]?.cells;
  if (!oldCells) return body.append(row);
  [...row.cells].forEach((cell, index) => {
    if (!cell.isEqualNode(oldCells[index])) oldCells[index].replaceWith(cell);
  });
}

/** `columns` maps each heading to a function from an item to a cell's content. */
export function createTable(columns, emptyText = "") {
  const headings = Object.entries(columns).map(([label, { getSortKey }], index) => {
    const content = getSortKey ? createButton(label, () => sortRows(index, getSortKey)) : label;
    return createElement("th", {}, content);
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const body = createElement("tbody", {});
  const table = createElement("table", { hidden: true }, head, body);
  const note = createNote();
  const element = createElement("div", { className: "scroll", onscroll: extendRows }, table, note);
  let items = [];
  let order = null;
  let rowLimit = ROWS_PER_BATCH;

  function createRow(item) {
    const cells = Object.entries(columns).map(([label, getContent]) => {
      const cell = createElement("td", {}, getContent(item));
      cell.dataset.label = label; // a `stacked` table shows it on a narrow screen
      return cell;
    });
    return createElement("tr", {}, ...cells);
  }

  function setItems(newItems) {
    items = order ? sortItems(newItems, order) : newItems;
    preserveFocus(element, renderRows);
  }

  function renderRows() {
    table.hidden = items.length === 0;
    note.textContent = table.hidden ? emptyText : "";
    while (body.rows.length > items.length) body.deleteRow(-1);
    items.slice(0, rowLimit).forEach((item, index) => mergeRow(body, index, createRow(item)));
  }

  function sortRows(columnIndex, getSortKey) {
    order = { getSortKey, sign: order?.getSortKey === getSortKey ? -order.sign : -1 };
    for (const heading of headings) heading.ariaSort = null;
    headings[columnIndex].ariaSort = order.sign > 0 ? "ascending" : "descending";
    setItems(items);
  }

  function extendRows() {
    const isNearEnd = element.scrollHeight - element.scrollTop < 2 * element.clientHeight;
    if (!isNearEnd || rowLimit >= items.length) return;
    rowLimit += ROWS_PER_BATCH;
    renderRows();
  }

  return { element, setItems };
}
