// Builds DOM elements. Strings always become text nodes, so users' names are never markup.

import { formatInteger, formatLabel } from "./format.js";

const LISTED_LINK_COUNT = 5;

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

/** Run `update`. If it removes the focused descendant of `container`, focus an equal element. */
export function preserveFocus(container, update) {
  const focused = document.activeElement;
  const hadFocus = container.contains(focused);
  update();
  if (!hadFocus || focused.isConnected) return;
  const candidates = [...container.querySelectorAll(focused.tagName)];
  const successor = candidates.find((candidate) => candidate.isEqualNode(focused));
  if (!successor) container.tabIndex = 0;
  (successor ?? container).focus({ preventScroll: true });
}

/** Replace the children of `element` unless they are equal, which keeps the user's selection. */
export function updateChildren(element, ...children) {
  const updated = element.cloneNode();
  updated.append(...children);
  if (updated.isEqualNode(element)) return;
  preserveFocus(element, () => element.replaceChildren(...updated.childNodes));
}

/** Return links to the first few of `items`, and the number that remains of `totalCount`. */
export function createLinkList(items, createItemLink, totalCount = items.length) {
  const parts = items.slice(0, LISTED_LINK_COUNT).map((item) => createItemLink(item));
  const omittedCount = totalCount - parts.length;
  if (omittedCount) parts.push(`${formatInteger(omittedCount)}${parts.length ? " more" : ""}`);
  return createElement("span", {}, ...parts.flatMap((part) => [", ", part]).slice(1));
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

/** Disable the button through `ariaDisabled`, because `disabled` would drop the focus. */
export function createButton(label, handleClick, className = "") {
  const onclick = ({ currentTarget }) => currentTarget.ariaDisabled !== "true" && handleClick();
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
