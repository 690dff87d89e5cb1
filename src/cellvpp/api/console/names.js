// Links to elements that an answer gives only by id. Each gets its name once that has loaded.

import { createLink } from "./elements.js";
import { formatAxis, formatLabel } from "./format.js";

const MAX_ID_COUNT = 1000; // of one request; a later refresh loads the rest

export class NameCache {
  #entries = new Map(); // by "axis/id": the label, and the model version that has that name
  #pendingIds = new Map(); // by axis

  constructor(store) {
    this.store = store;
  }

  createLink(axis, id) {
    const entry = this.#entries.get(`${axis}/${id}`);
    if (!entry || entry.version !== this.store.model?.version) this.#requestName(axis, id);
    const link = createLink(formatAxis(axis), id, entry?.label);
    link.dataset.element = `${axis}/${id}`;
    return link;
  }

  #requestName(axis, id) {
    if (!this.#pendingIds.has(axis)) {
      this.#pendingIds.set(axis, new Set());
      queueMicrotask(() => this.#loadNames(axis));
    }
    this.#pendingIds.get(axis).add(Number(id));
  }

  async #loadNames(axis) {
    const ids = [...this.#pendingIds.get(axis)].slice(0, MAX_ID_COUNT);
    const version = this.store.model?.version;
    this.#pendingIds.delete(axis);
    // After a failure the links keep their ids, and the next one that is created tries again.
    const list = await this.store.api.get(`/v1/names/${axis}?ids=${ids}`).catch(() => null);
    if (!list) return;
    const namesById = new Map(list.elements.map(({ id, name }) => [id, name]));
    for (const id of ids) {
      const [key, kind] = [`${axis}/${id}`, formatAxis(axis)];
      const entry = namesById.has(id)
        ? { label: formatLabel(kind, id, namesById.get(id)), version }
        : { label: `${kind} ${id} (not in the model)`, version: null };
      this.#entries.set(key, entry);
      for (const link of document.querySelectorAll(`[data-element="${key}"]`)) {
        link.textContent = entry.label;
      }
    }
  }
}
