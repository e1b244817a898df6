// @ts-check
import { ApiError } from "../lib/api.js";
import { fill, h, isPressed, redraw, released } from "../lib/dom.js";
import { describe } from "./errors.js";
import { notice } from "./parts.js";

const RETRY_MS = 3_000;
/** With a refresh at least every 5 s, a page tells within 10 s that it is out of date. */
const PATIENCE_MS = 4_000;

/**
 * A part of a page that waits for data. While a refresh fails, is overdue or would take away selected text, what was shown
 * stays, and is marked as out of date. The same data is not drawn again, and nothing is drawn during a press.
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
  let shownText = "";
  /** @type {{data: Data, text: string} | null} */
  let held = null;

  async function refresh() {
    let delay = "The node has not answered yet.";
    const overdue = setTimeout(() => {
      held = null;
      if (!shown) return trouble.hasChildNodes() || tell(notice("warn", delay));
      markStale(delay);
    }, PATIENCE_MS);
    try {
      const data = await load().finally(() => {
        delay = "The page stands still while a link or button is held down.";
        return released();
      });
      if (signal.aborted) return;
      show(
        data,
        JSON.stringify([data], (_, value) => (typeof value === "bigint" ? String(value) : value)),
      );
      schedule(refreshMs(data));
    } catch (error) {
      if (!signal.aborted) fail(error);
    } finally {
      clearTimeout(overdue);
      element.removeAttribute("aria-busy");
    }
  }

  /**
   * @param {Data} data
   * @param {string} text the same for the same data
   */
  function show(data, text) {
    const selection = getSelection();
    const isBeingCopied = shown && selection?.isCollapsed === false && body.contains(selection.anchorNode);
    held = isBeingCopied && text !== shownText ? { data, text } : null;
    if (held) return markStale("They stand still while text in them is selected.");
    if (text !== shownText) redraw(body, () => render(data));
    shown = true;
    shownText = text;
    element.classList.remove("stale");
    fill(trouble);
  }

  /** @param {unknown} error */
  function fail(error) {
    const temporary = error instanceof ApiError && error.isTemporary;
    const isMisaddressed = error instanceof ApiError && error.status === 400;
    const why = [describe(error), temporary && " Trying again…", isMisaddressed && " Check the address."];
    held = null;
    if (shown) {
      markStale(why);
    } else {
      tell(notice("bad", h("strong", {}, "This could not be loaded. "), why));
      fill(body);
    }
    schedule(temporary ? RETRY_MS : null);
  }

  /** @param {Content} why */
  function markStale(why) {
    tell(notice("warn", h("strong", {}, "These figures are out of date. "), why));
    element.classList.add("stale");
    trouble.classList.toggle("afloat", held !== null || isPressed());
  }

  /** @param {HTMLElement} message */
  function tell(message) {
    if (trouble.textContent !== message.textContent) fill(trouble, message);
  }

  /** @param {number | null} delayMs */
  function schedule(delayMs) {
    // A hidden tab gets no frames, so it puts no load on the cluster.
    if (delayMs !== null) setTimeout(() => requestAnimationFrame(() => signal.aborted || refresh()), delayMs);
  }

  document.addEventListener("selectionchange", () => released().then(() => held && show(held.data, held.text)), {
    signal,
  });
  refresh();
  return element;
}

/**
 * The parts of {@link loaded} for a dear read, after which the page rests so many times as long as it waited.
 * @template Data
 * @param {() => Promise<Data>} read
 * @param {number} leastMs
 * @param {number} times
 */
export function resting(read, leastMs, times) {
  let askedMs = 0;
  return {
    load() {
      askedMs = performance.now();
      return read();
    },
    refreshMs: () => Math.max(leastMs, times * (performance.now() - askedMs)),
  };
}

/**
 * Makes one expected refusal, such as 404, a value: the node's words for it.
 * @template Data
 * @param {number} status
 * @param {Promise<Data>} answer
 */
export async function wordsOn(status, answer) {
  try {
    return await answer;
  } catch (error) {
    if (error instanceof ApiError && error.status === status) return describe(error);
    throw error;
  }
}
