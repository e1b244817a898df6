// @ts-check
import { withQuery } from "./address.js";
import { h } from "./dom.js";
import { parseExactly } from "./exact-json.js";

/** Session storage ends with the tab, and unlike a cookie is never sent by itself. */
const TOKEN_KEY = "clickledger.token";
export const MAX_PAGE = 10_000;
/** A node that has stopped answering must not look like one that is still loading. */
const READ_TIMEOUT_MS = 30_000;
/** A node that works answers every write within 5 s. */
const WRITE_TIMEOUT_MS = 8_000;
/** A node ends a streamed body with this header's text, since proxies can pass one that was cut off for whole. */
const END_MARK_HEADER = "Clickledger-End-Mark";
const END_MARK = crypto.getRandomValues(new Uint32Array(4)).join("-");
const UNAVAILABLE =
  "The service can't answer at the moment. Give it a minute, and if this lasts, tell whoever runs it.";

export class ApiError extends Error {
  /**
   * @param {number} status 0 if there was no whole answer from a node
   * @param {string} detail
   * @param {unknown} [cause] the node's own words, where those are only for staff
   */
  constructor(status, detail, cause) {
    super(detail, { cause });
    this.status = status;
  }

  get isTemporary() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (/** @type {string} */ secret) => sessionStorage.setItem(TOKEN_KEY, secret),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/**
 * @param {string} path
 * @param {Query} [query]
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function get(path, query, signal) {
  const timeout = AbortSignal.timeout(READ_TIMEOUT_MS);
  const body = await call(withQuery(path, query), { signal: signal ? AbortSignal.any([signal, timeout]) : timeout });
  return parseExactly(await body.text());
}

/**
 * A whole list: the first page, with the later pages' items added to it.
 * @param {string} path
 * @param {string} field
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {Promise<any>}
 */
export async function getAll(path, field, query, signal) {
  const all = await get(path, { ...query, limit: MAX_PAGE }, signal);
  while (all.next_cursor) {
    const page = await get(path, { ...query, limit: MAX_PAGE, cursor: all.next_cursor }, signal);
    all[field].push(...page[field]);
    all.next_cursor = page.next_cursor;
  }
  return all;
}

/**
 * @param {string} path
 * @param {object | undefined} value
 * @param {AbortSignal} signal
 * @param {Record<string, string>} [headers]
 * @returns {Promise<any>}
 */
export async function post(path, value, signal, headers) {
  const body = await call(path, { method: "POST", body: value && JSON.stringify(value), signal, headers });
  return parseExactly(await body.text());
}

/**
 * A request that changes something, and is safe to repeat. Only a refusal shows that it had no effect.
 * @param {string} path
 * @param {object} [value]
 * @param {Record<string, string>} [headers]
 * @returns {Promise<any>}
 */
export async function write(path, value, headers) {
  try {
    return await post(path, value, AbortSignal.timeout(WRITE_TIMEOUT_MS), headers);
  } catch (error) {
    if (!(error instanceof ApiError) || (error.status > 0 && error.status < 500)) throw error;
    const lead = "The outcome is unknown: this may have taken effect, or still may. It is safe to try again.";
    throw new ApiError(error.status, `${lead} (${error.message.replace(/\.$/, "")})`, error.cause);
  }
}

/**
 * Saves an answer as a file, and gives it. A plain link can't do it, because the token goes only into a header.
 * A file may take any time, as long as more of it keeps coming.
 * @param {string} path
 * @param {Query} query
 * @param {string} fileName
 */
export async function download(path, query, fileName) {
  const silence = new AbortController();
  let timer = 0;
  function waitAnew() {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), READ_TIMEOUT_MS);
  }
  waitAnew();
  const file = await call(withQuery(path, query), { signal: silence.signal }, waitAnew).finally(() =>
    clearTimeout(timer),
  );
  const url = URL.createObjectURL(file);
  h("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
  return file;
}

/**
 * The whole body of a node's successful answer. So neither half a file nor a proxy's page is ever saved.
 * @param {string} url
 * @param {RequestInit} request
 * @param {() => void} [onProgress] hears of each piece of the body
 */
async function call(url, request, onProgress) {
  const headers = {
    ...request.headers,
    Authorization: `Bearer ${token.get()}`,
    "Content-Type": "application/json",
    [END_MARK_HEADER]: END_MARK,
  };
  let response, body;
  try {
    response = await fetch(url, { ...request, headers });
    body = await (onProgress ? watched(response, onProgress) : response).blob();
  } catch {
    throw new ApiError(0, response ? "The answer was cut off." : "The node did not answer.");
  }
  // A proxy may drop the header that announces the mark.
  if (response.ok && (await body.slice(-END_MARK.length).text()) === END_MARK) {
    return body.slice(0, -END_MARK.length, body.type);
  }
  if (response.ok && response.headers.has(END_MARK_HEADER)) throw new ApiError(0, "The answer was cut off.");
  if (response.ok && !response.redirected && /^(application\/json|text\/csv)/.test(body.type)) return body;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  const detail = response.ok ? undefined : detailOf(await body.text());
  if (detail && (response.status === 429 || response.status >= 500))
    throw new ApiError(response.status, UNAVAILABLE, detail);
  if (detail) throw new ApiError(response.status, detail);
  throw new ApiError(
    0,
    `The answer, with status ${response.status}, is not the node's. A proxy may want you to sign in again.`,
  );
}

/**
 * @param {Response} response
 * @param {() => void} onProgress
 */
function watched({ body, headers }, onProgress) {
  const watch = new TransformStream({
    transform(piece, onward) {
      onProgress();
      onward.enqueue(piece);
    },
  });
  return new Response(body?.pipeThrough(watch), { headers });
}

/**
 * @param {string} text a problem document, the answer to a write, or a proxy's own page
 * @returns {string | undefined}
 */
function detailOf(text) {
  try {
    const answer = JSON.parse(text);
    return answer.detail ?? answer.results?.[0]?.detail;
  } catch {
    return undefined;
  }
}
