// @ts-check

/**
 * Makes an element. Text is only ever appended as text, never parsed.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number | boolean | null | undefined | ((event: Event) => void)>} attributes a function listens to the event of its name
 * @param {Content[]} content
 */
export function h(tag, attributes = {}, ...content) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else if (value !== false && value != null) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  element.append(...flatten(content));
  return element;
}

/**
 * Replaces an element's content, as {@link redraw} does.
 * @param {HTMLElement} element
 * @param {Content[]} content
 */
export function fill(element, ...content) {
  redraw(element, () => content);
}

/**
 * Replaces an element's content, and keeps the keyboard's focus and the tables' scrolling where they were. They are noted
 * before `draw` runs, since it may move parts of the old content into the new. A child that stays is not touched.
 * @param {HTMLElement} element
 * @param {() => Content} draw
 */
export function redraw(element, draw) {
  const refocus = noteFocus(element);
  const scrolled = [...element.querySelectorAll(".scroller")].map((scroller) => scroller.scrollLeft);
  const children = flatten(draw()).map((child) => (typeof child === "string" ? new Text(child) : child));
  const leaving = [...element.childNodes].filter((old) => !children.includes(old));
  // Removing what has the focus lays out the half-empty page, which would then lose its scrolling.
  const focused = document.activeElement;
  if (focused instanceof HTMLElement && leaving.some((old) => old.contains(focused))) focused.blur();
  leaving.forEach((old) => old.remove());
  children.forEach((child, index) => {
    const there = element.childNodes.item(index);
    if (there !== child) element.insertBefore(child, there);
  });
  element.querySelectorAll(".scroller").forEach((scroller, index) => (scroller.scrollLeft = scrolled[index] ?? 0));
  refocus();
}

/**
 * Gives a function that puts the focus back on what has it now within the element, or on what has replaced that.
 * @param {HTMLElement} element
 */
function noteFocus(element) {
  const focused = document.activeElement;
  if (!focused || focused === element || !element.contains(focused)) return () => {};
  const namesakes = () =>
    [...element.getElementsByTagName(focused.tagName)].filter((other) => identity(other) === identity(focused));
  const place = namesakes().indexOf(focused);
  const address = focused.getAttribute("href");
  return () => {
    const all = element.contains(focused) ? [focused] : namesakes();
    const heir = all.find((other) => address && other.getAttribute("href") === address) ?? all[place] ?? all.at(-1);
    if (heir instanceof HTMLElement) heir.focus({ preventScroll: true });
  };
}

/** Whether a link, button or field is held down, by a pointer or a key. */
export function isPressed() {
  return document.querySelector(":is(a, button, input):active") !== null;
}

/** Waits for the end of a press, which is lost if its target is replaced or moved before that. */
export async function released() {
  while (isPressed()) await new Promise(requestAnimationFrame);
}

/** @param {Element} element */
function identity(element) {
  return element.getAttribute("name") ?? element.getAttribute("aria-label") ?? element.textContent;
}

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
function flatten(content) {
  if (Array.isArray(content)) return content.flatMap(flatten);
  return content ? [content] : [];
}
