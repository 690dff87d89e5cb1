// Opens the feeder, cell or home that the search form names, if it names exactly one.

import { createElement } from "./elements.js";

/** Return a label for each id that `text` can mean. A home's name may be another home's id. */
async function findMatches(api, collection, text) {
  const labelsById = new Map();
  if (/^\d+$/.test(text)) labelsById.set(String(BigInt(text)), `id ${text}`);
  if (collection !== "feeders") {
    const found = await api.get(`/v1/${collection}?${new URLSearchParams({ name: text })}`);
    for (const { id, name } of found[collection]) labelsById.set(String(id), `${name} (id ${id})`);
  }
  return labelsById;
}

export function connectSearchForm(form, output, api) {
  let searchCount = 0;

  function showResult(...children) {
    output.replaceChildren(...children);
    output.hidden = children.length === 0;
  }

  async function submitSearch() {
    const [collection, text] = [form.elements.collection.value, form.elements.text.value.trim()];
    const searchNumber = ++searchCount;
    const links = [...(await findMatches(api, collection, text))].map(([id, label]) =>
      createElement("a", { href: `#/${collection}/${id}` }, label),
    );
    if (searchNumber !== searchCount) return;
    if (links.length === 1) {
      showResult();
      location.hash = links[0].hash;
    } else if (links.length > 1) {
      showResult(`"${text}" matches ${links.length} ${collection}:`, ...links);
    } else if (collection !== "feeders") {
      showResult(`No ${collection.slice(0, -1)} is named "${text}". Enter a whole name, or an id.`);
    } else {
      showResult(`"${text}" is not an id. Enter a whole number.`);
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submitSearch().catch((error) => showResult(`Search failed: ${error.message}`));
  });
  addEventListener("hashchange", () => showResult());
}
