// Builds DOM elements. Strings always become text nodes, so users' names are never markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createText = (className, text) => createElement("span", { className }, text);

export function createLink(kind, id, text = `${kind} ${id}`) {
  return createElement("a", { href: `#/${kind.toLowerCase()}s/${id}` }, text);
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

/** Return a table. `columns` maps each heading to a function from an item to a cell's content. */
export function createTable(columns) {
  const createRow = (tag, contents) =>
    createElement("tr", {}, ...contents.map((content) => createElement(tag, {}, content)));
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const body = createElement("tbody", {});
  const getContents = (item) => Object.values(columns).map((getContent) => getContent(item));
  return {
    element: createElement("div", { className: "scroll" }, createElement("table", {}, head, body)),
    setItems(items) {
      while (body.rows.length > items.length) body.deleteRow(-1);
      items.forEach((item, index) => mergeRow(body, index, createRow("td", getContents(item))));
    },
  };
}

/** Replace only the cells that changed, so that a refresh keeps the focus and the selection. */
function mergeRow(body, rowIndex, row) {
  const oldCells = body.rows[rowIndex]?.cells;
  if (!oldCells) return body.append(row);
  [...row.cells].forEach((cell, index) => {
    if (!cell.isEqualNode(oldCells[index])) oldCells[index].replaceWith(cell);
  });
}
