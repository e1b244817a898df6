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
 * Replaces an element's content, and keeps the keyboard's focus and the tables' scrolling where they were.
 * @param {HTMLElement} element
 * @param {Content[]} content
 */
export function fill(element, ...content) {
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  const scrolled = [...element.querySelectorAll(".scroller")].map((scroller) => scroller.scrollLeft);
  element.replaceChildren(...flatten(content));
  element.querySelectorAll(".scroller").forEach((scroller, index) => (scroller.scrollLeft = scrolled[index] ?? 0));
  if (focused && focused !== element) {
    const twin = [...element.getElementsByTagName(focused.tagName)].find(
      (other) => identity(other) === identity(focused),
    );
    if (twin instanceof HTMLElement) twin.focus({ preventScroll: true });
  }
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
