// Opens the feeder, cell or home that the search form names, if it names exactly one.

import { createElement } from "./elements.js";

async function findByName(store, collection, name) {
  if (collection !== "feeders") {
    return (await store.api.get(`/v1/${collection}?${new URLSearchParams({ name })}`))[collection];
  }
  const feeders = store.feeders ?? (await store.api.get("/v1/feeders"));
  return feeders.id
    .map((id, row) => ({ id, name: feeders.name[row] }))
    .filter((feeder) => feeder.name.toLowerCase() === name.toLowerCase());
}

/** Return a label for each id that `text` can mean. A home's name may be another home's id. */
export async function findMatches(store, collection, text) {
  const [, prefix, term] = text.match(/^(id:|name:)?(.+)$/s) ?? [];
  const labelsById = new Map();
  if (prefix !== "name:" && /^\d+$/.test(term)) labelsById.set(String(BigInt(term)), `id ${term}`);
  if (prefix === "id:" || !term) return labelsById;
  for (const { id, name } of await findByName(store, collection, term)) {
    labelsById.set(String(id), `${name} (id ${id})`);
  }
  return labelsById;
}

export function connectSearchForm(form, output, store) {
  let searchCount = 0;

  function showResult(...children) {
    output.replaceChildren(...children);
    output.hidden = children.length === 0;
  }

  async function submitSearch() {
    const [collection, text] = [form.elements.collection.value, form.elements.text.value.trim()];
    const searchNumber = ++searchCount;
    const links = [...(await findMatches(store, collection, text))].map(([id, label]) =>
      createElement("a", { href: `#/${collection}/${id}` }, label),
    );
    if (searchNumber !== searchCount) return;
    if (links.length === 1) {
      showResult();
      location.hash = links[0].hash;
    } else if (links.length > 1) {
      showResult(`"${text}" matches ${links.length} ${collection}:`, ...links);
    } else {
      showResult(`No ${collection.slice(0, -1)} is named "${text}". Enter a whole name, or an id.`);
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submitSearch().catch((error) => showResult(`Search failed: ${error.message}`));
  });
  addEventListener("hashchange", () => showResult());
}
