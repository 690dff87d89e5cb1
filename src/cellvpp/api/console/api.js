// Calls the cluster's API, and fails over to the other nodes that its status lists.

const DEFAULT_TIMING = { hedgeDelayMs: 1000, timeoutMs: 5000 };
const SHARD_READ_TIMING = { hedgeDelayMs: 20_000, timeoutMs: 40_000 };
const DOWNLOAD_TIMEOUT_MS = 120_000;
const TOKEN_PATTERN = /^[!-~]{0,1024}$/; // `fetch` throws on some other characters in a header

export class ApiError extends Error {
  constructor(status, { message, outcome_unknown }) {
    super(message);
    this.status = status;
    this.isOutcomeUnknown = outcome_unknown;
  }
}

export class ClusterApi {
  #urls = [location.origin]; // the node that answered last comes first
  #nodeIds = new Map(); // by URL
  acceptingUrl = location.origin; // of the last node that accepted a request

  constructor(token) {
    this.token = token;
  }

  get isTokenWellFormed() {
    return TOKEN_PATTERN.test(this.token);
  }

  addNodes(nodes) {
    this.#urls = [...new Set([...this.#urls, ...nodes.map((node) => node.url)])];
    for (const node of nodes) this.#nodeIds.set(node.url, node.id);
  }

  /** Prefer the next node, because this one answers but may be cut off from the others. */
  rotateNodes() {
    this.#urls.push(this.#urls.shift());
  }

  /** Return the JSON at `path`, which may come from the node's cache. */
  get(path, timing) {
    return this.#sendHedged(
      path,
      { headers: { "cache-control": "max-stale" } },
      this.#urls,
      timing,
    );
  }

  /** Like `get`, for a route that reads every shard. An early hedge would multiply that load. */
  getFromShards(path) {
    return this.get(path, SHARD_READ_TIMING);
  }

  /** Like `get`, for a report that every node sums from its files. A hedge would only slow it. */
  getReport(path) {
    return this.get(path, { hedgeDelayMs: DOWNLOAD_TIMEOUT_MS, timeoutMs: DOWNLOAD_TIMEOUT_MS });
  }

  /** Return the JSON at `path` from its head, bypassing the cache. */
  getFresh(path) {
    return this.#sendHedged(path, {}, this.#urls);
  }

  /** Post an idempotent request, which may reach several nodes. */
  post(path, body) {
    return this.#sendHedged(path, { method: "POST", body: JSON.stringify(body) }, this.#urls);
  }

  /** Send to one node with no retry, because a late duplicate could undo a newer command. */
  sendOnce(method, path, body) {
    return this.#sendHedged(path, { method, body: JSON.stringify(body) }, this.#urls.slice(0, 1));
  }

  /**
   * Like `sendOnce`, for the limits as of `readVersion`. If the request conflicts with a later
   * version, that version's list is the error's `newerList`.
   */
  async changeLimit(method, path, readVersion, body) {
    try {
      return await this.sendOnce(method, `${path}?read_version=${readVersion}`, body);
    } catch (error) {
      const list = error.status === 409 && (await this.getFresh("/v1/limits").catch(() => null));
      throw Object.assign(error, { newerList: list?.version > readVersion ? list : null });
    }
  }

  async download(path) {
    await this.get("/v1/status"); // selects a node that answers
    const signal = AbortSignal.timeout(DOWNLOAD_TIMEOUT_MS);
    return (await this.#send(this.#urls[0], path, { signal })).blob();
  }

  async #send(url, path, options) {
    if (!this.isTokenWellFormed) {
      throw new ApiError(401, { message: "the token is malformed", outcome_unknown: false });
    }
    // A token ends in `.revoked-4-5` once nodes 4 and 5 are revoked. A browser still trusts them.
    const revokedIds = this.token.split(".revoked-")[1]?.split("-").map(Number) ?? [];
    if (revokedIds.includes(this.#nodeIds.get(url))) {
      throw new ApiError(401, { message: `the node at ${url} is revoked`, outcome_unknown: false });
    }
    const headers = { ...options.headers, authorization: `Bearer ${this.token}` };
    const response = await fetch(url + path, { ...options, headers });
    if (!response.ok) throw new ApiError(response.status, await response.json());
    return response;
  }

  /** Try each node once its predecessor has failed or has been silent for `hedgeDelayMs`. */
  async #sendHedged(path, options, urls, { hedgeDelayMs, timeoutMs } = DEFAULT_TIMING) {
    const controller = new AbortController();
    const { token } = this;
    const timer = setTimeout(() => controller.abort(), timeoutMs);
    const sendAttempt = async (url) => {
      try {
        if (options.method && token !== this.token) {
          throw new ApiError(401, { message: "the token has changed", outcome_unknown: false });
        }
        const response = await this.#send(url, path, { ...options, signal: controller.signal });
        return { url, content: await response.json() };
      } catch (error) {
        // Another node may accept the token, or may already have taken a posted target.
        const isFinal = options.method ? error.status === 409 : error.status !== 401;
        if (error.status < 500 && isFinal) return { url, refusal: error };
        throw error;
      }
    };
    let started = Promise.resolve();
    const attempts = urls.map((url) => {
      const attempt = started.then(() => sendAttempt(url));
      const delay = started.then(() => sleep(hedgeDelayMs));
      started = Promise.race([
        delay,
        attempt.then(
          () => delay,
          () => {},
        ),
      ]);
      return attempt;
    });
    const { url, content, refusal } = await Promise.any(attempts).catch(({ errors }) => ({
      url: urls[0],
      refusal: combineFailures(errors, Boolean(options.method)),
    }));
    clearTimeout(timer);
    controller.abort();
    if (url !== urls[0]) this.#urls = [...new Set([url, ...this.#urls])];
    if (refusal) throw refusal;
    this.acceptingUrl = url;
    return content;
  }
}

function combineFailures(errors, isWrite) {
  const mayHaveApplied = isWrite && errors.some((error) => error.isOutcomeUnknown ?? true);
  const answers = errors.filter((error) => error instanceof ApiError);
  const answer = answers.find((error) => error.status !== 401) ?? answers[0];
  if (answer && !mayHaveApplied) return answer;
  return new ApiError(503, {
    message: answer?.message ?? "no node answers",
    outcome_unknown: mayHaveApplied,
  });
}

export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
