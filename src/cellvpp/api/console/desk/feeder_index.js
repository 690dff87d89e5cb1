// Converts between feeder ids and lines of text. A line is an id or a name, ignoring case. As in the
// search, `id:7` and `name:7` choose between the two.

export class FeederIndex {
  #namesById;
  #idsByKey = new Map();

  /** `feeders` is the table of `/v1/feeders`. */
  constructor(feeders) {
    this.#namesById = new Map(feeders.id.map((id, row) => [id, feeders.name[row]]));
    for (const [id, name] of this.#namesById) {
      for (const key of [`${id}`, `id:${id}`, name.toLowerCase(), `name:${name.toLowerCase()}`]) {
        this.#idsByKey.set(key, (this.#idsByKey.get(key) ?? new Set()).add(id));
      }
    }
  }

  getName(id) {
    return this.#namesById.get(id) ?? "not in the model";
  }

  /** Return the distinct ids. Throw `RangeError` unless each line has exactly one match. */
  parseLines(text) {
    const lines = text.split("\n").map((line) => line.trim()).filter(Boolean);
    if (lines.length === 0) throw new RangeError("name at least one feeder.");
    return [...new Set(lines.map((line) => this.#resolveLine(line)))];
  }

  /** Return a line for each id: its name if that identifies it, and otherwise `id:` and the id. */
  formatLines(ids) {
    const formatLine = (id) => {
      const name = this.getName(id);
      const matches = /[\r\n]/.test(name) ? [] : this.#findIds(name.trim());
      return matches.length === 1 && matches[0] === id ? name : `id:${id}`;
    };
    return ids.map(formatLine).join("\n");
  }

  #findIds(line) {
    return [...(this.#idsByKey.get(line.toLowerCase()) ?? [])];
  }

  #resolveLine(line) {
    const ids = this.#findIds(line);
    if (ids.length === 0) throw new RangeError(`there is no feeder "${line}".`);
    if (ids.length > 1) {
      const choices = ids.map((id) => `id:${id}`).join(" or ");
      throw new RangeError(`"${line}" is ambiguous. Write ${choices}.`);
    }
    return ids[0];
  }
}
