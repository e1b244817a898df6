// @ts-check
import { ApiError } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { notice } from "./parts.js";

const RETRY_MS = 3_000;

/** @param {unknown} error */
export function describe(error) {
  const detail = error instanceof Error ? error.message : String(error);
  return detail.replace(/^[a-z]+ /, (word) => word[0].toUpperCase() + word.slice(1)).replace(/([^.])$/, "$1.");
}

/**
 * A part of a page that waits for data. If a refresh fails, what was shown stays, and is marked as out of date.
 * @template Data
 * @param {AbortSignal} signal
 * @param {() => Promise<Data>} load
 * @param {(data: Data) => Content} render a part that updates itself returns the same element each time
 * @param {(data: Data) => number | null} refreshMs how soon to load again, if at all
 */
export function loaded(signal, load, render, refreshMs = () => null) {
  const trouble = h("div");
  const body = h("div", { class: "stack" }, h("p", { class: "loading", role: "status" }, "Loading…"));
  const element = h("div", { class: "loaded", "aria-busy": "true" }, trouble, body);
  let shown = false;

  async function refresh() {
    try {
      const data = await load();
      show(render(data));
      schedule(refreshMs(data));
    } catch (error) {
      if (!signal.aborted) fail(error);
    }
    element.removeAttribute("aria-busy");
  }

  /** @param {Content} content */
  function show(content) {
    const selection = getSelection();
    const isBeingCopied = selection?.isCollapsed === false && body.contains(selection.anchorNode);
    if (content !== body.firstChild && !isBeingCopied) fill(body, content);
    shown = true;
    element.classList.remove("stale");
    fill(trouble);
  }

  /** @param {unknown} error */
  function fail(error) {
    const temporary = error instanceof ApiError && error.isTemporary;
    const lead = shown ? "These figures are out of date. " : "This could not be loaded. ";
    const message = notice(
      shown ? "warn" : "bad",
      h("strong", {}, lead),
      describe(error),
      temporary && " Trying again…",
    );
    if (trouble.textContent !== message.textContent) fill(trouble, message);
    if (shown) element.classList.add("stale");
    else fill(body);
    schedule(temporary ? RETRY_MS : null);
  }

  /** @param {number | null} delayMs */
  function schedule(delayMs) {
    // A hidden tab gets no frames, so it puts no load on the cluster.
    if (delayMs !== null) setTimeout(() => requestAnimationFrame(() => signal.aborted || refresh()), delayMs);
  }

  refresh();
  return element;
}

/**
 * Makes one expected refusal, such as 404, a value.
 * @template Data
 * @param {number} status
 * @param {Promise<Data>} answer
 */
export async function nullOn(status, answer) {
  try {
    return await answer;
  } catch (error) {
    if (error instanceof ApiError && error.status === status) return null;
    throw error;
  }
}
