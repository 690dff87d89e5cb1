// Builds DOM elements. Strings always become text nodes, so users' names are never markup.

import { formatLabel } from "./format.js";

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

export function createButton(label, onclick, className = "") {
  return createElement("button", { type: "button", className, onclick }, label);
}

export function createSelect(ariaLabel, labelsByValue, onchange = null) {
  const options = Object.entries(labelsByValue).map(([value, label]) => new Option(label, value));
  return createElement("select", { ariaLabel, onchange }, ...options);
}

export const createToolbar = (...children) =>
  createElement("div", { className: "controls" }, ...children);

export const createNote = (...children) => createElement("p", { className: "note" }, ...children);

/** Return tiles. `describers` maps each title to a function that returns `setValue`'s arguments. */
export function createTiles(describers) {
  const entries = Object.entries(describers).map(([name, describe]) => [
    createTile(name),
    describe,
  ]);
  return {
    elements: entries.map(([tile]) => tile.element),
    render: (data) => entries.forEach(([tile, describe]) => tile.setValue(...describe(data))),
  };
}
