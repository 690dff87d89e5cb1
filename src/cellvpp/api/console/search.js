// Opens the feeder, cell or home that the search form names, or lists the candidates.

import { createFailureText } from "./actions.js";
import { createLink } from "./elements.js";
import { formatAxis } from "./format.js";

const MAX_PARTIAL_COUNT = 200;

/** Return the `exact` matches of `text`, and up to `limit` `partial` ones. */
export function findMatches(api, text, limit) {
  return api.get(`/v1/search?${new URLSearchParams({ text, limit })}`);
}

function createMatchLink({ axis, id, name }) {
  const kind = formatAxis(axis);
  const isDefaultName = name === `${kind.toLowerCase()}-${id}`;
  return createLink(kind, id, isDefaultName ? undefined : `${name} (${kind} ${id})`);
}

export function connectSearchForm(form, output, { api }) {
  let searchCount = 0;

  function showResult(...children) {
    searchCount += 1;
    output.replaceChildren(...children);
  }

  async function submitSearch() {
    const text = form.elements.text.value.trim();
    if (!text) return showResult();
    const searchNumber = ++searchCount;
    const { exact, partial } = await findMatches(api, text, MAX_PARTIAL_COUNT);
    if (searchNumber !== searchCount) return;
    const links = [...exact, ...partial].map(createMatchLink);
    if (exact.length === 1 || links.length === 1) {
      showResult();
      location.hash = links[0].hash;
    } else if (links.length) {
      const count = `${partial.length === MAX_PARTIAL_COUNT ? "The first " : ""}${links.length}`;
      showResult(`${count} matches for "${text}":`, ...links);
    } else {
      showResult(`No feeder, cell or home matches "${text}".`);
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submitSearch().catch((error) =>
      showResult(createFailureText(error, `Search failed: ${error.message}`)),
    );
  });
  form.addEventListener("input", () => showResult());
  addEventListener("hashchange", () => output.replaceChildren());
}
