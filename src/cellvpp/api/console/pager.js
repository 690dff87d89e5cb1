// A query that shows one page of a list, with buttons for the adjacent pages.

import { createButton } from "./elements.js";
import { Query } from "./query.js";

/**
 * `load` takes a cursor, which is undefined for the first page, and returns a page with its
 * `next_cursor`. `render` takes that page and its index.
 */
export function createPager({ load, render, intervalMs, labels }, ...children) {
  let shownCursors = []; // of each page after the first, up to the one that is shown
  let requestedCursors = [];
  let nextCursor = null;
  const previous = createButton(labels[0], () => showPage(shownCursors.slice(0, -1)));
  const next = createButton(labels[1], () => showPage([...shownCursors, nextCursor]));
  previous.ariaDisabled = next.ariaDisabled = true;

  function renderPage(page) {
    if (shownCursors !== requestedCursors) query.element.querySelector(".scroll").scrollTop = 0;
    [shownCursors, nextCursor] = [requestedCursors, page.next_cursor];
    previous.ariaDisabled = shownCursors.length === 0;
    next.ariaDisabled = nextCursor === null;
    render(page, shownCursors.length);
  }

  function showPage(cursors) {
    requestedCursors = cursors;
    query.reload();
  }

  const loadPage = async () => load(requestedCursors.at(-1));
  const query = new Query({ load: loadPage, render: renderPage, intervalMs }, ...children);
  return { query, buttons: [previous, next], showFirstPage: () => showPage([]) };
}

/** Return a query string without the parameters that are undefined. */
export function encodeParameters(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined));
}
