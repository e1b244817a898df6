// @ts-check
import { h } from "../lib/dom.js";

/** @typedef {"good" | "warn" | "bad" | "plain"} Tone */

/**
 * @param {string} address
 * @param {Content} label
 */
export function link(address, label) {
  return h("a", { href: address }, label);
}

/**
 * The top of a page.
 * @param {string} title
 * @param {{trail?: Content[], about?: Content, actions?: Content}} parts `trail` leads here from above
 */
export function heading(title, { trail, about, actions } = {}) {
  return h(
    "header",
    { class: "heading" },
    h(
      "div",
      {},
      trail && h("nav", { class: "trail", "aria-label": "Breadcrumb" }, trail),
      h("h1", { tabindex: -1 }, title),
      about && h("p", { class: "muted" }, about),
    ),
    actions && h("div", { class: "actions" }, actions),
  );
}

/**
 * @param {string} title
 * @param {Content[]} content
 */
export function card(title, ...content) {
  return h("section", { class: "card", "aria-label": title }, h("h2", {}, title), content);
}

/** @param {Content[]} cards */
export function sideBySide(...cards) {
  return h("div", { class: "side-by-side" }, cards);
}

/** @param {[label: string, value: Content, note?: Content][]} figures */
export function tiles(...figures) {
  return h(
    "dl",
    { class: "tiles" },
    figures.map(([label, value, note]) =>
      h("div", {}, h("dt", {}, label), h("dd", { class: "figure" }, value), note && h("dd", { class: "muted" }, note)),
    ),
  );
}

/** @param {[label: string, value: Content][]} pairs those with no value are left out */
export function facts(...pairs) {
  return h(
    "dl",
    { class: "facts" },
    pairs.map(([label, value]) => value && [h("dt", {}, label), h("dd", {}, value)]),
  );
}

/**
 * @param {string} label
 * @param {Tone} tone
 */
export function badge(label, tone = "plain") {
  return h("span", { class: `badge ${tone}` }, label.replaceAll("_", " "));
}

/**
 * @param {Tone} tone
 * @param {Content[]} content
 */
export function notice(tone, ...content) {
  return h("div", { class: `notice ${tone}`, role: tone === "bad" ? "alert" : "status" }, content);
}

/** @param {Content[]} content */
export function note(...content) {
  return h("p", { class: "muted note" }, content);
}

/**
 * Stands in for an action that the reader's role is not offered.
 * @param {string} act
 * @param {Api.Role} role
 */
export function roleNote(act, role) {
  return note(`To ${act}, sign in with a token of the role ${role}.`);
}

/** @param {Content[]} content */
export function empty(...content) {
  return h("p", { class: "empty" }, content);
}

/** @param {Content} label */
export function muted(label) {
  return h("span", { class: "muted" }, label);
}

/**
 * Text that a client sent. It is isolated, so that its direction marks can't reorder what stands beside it.
 * @param {string | null | undefined} text
 */
export function given(text) {
  return text ? h("bdi", { class: "given" }, text) : muted("none");
}

/**
 * Links of which one is chosen.
 * @param {string} label
 * @param {{label: string, address: string, chosen: boolean}[]} choices
 */
export function segments(label, choices) {
  return h(
    "nav",
    { class: "segments", "aria-label": label },
    choices.map((choice) => h("a", { href: choice.address, "aria-current": choice.chosen && "true" }, choice.label)),
  );
}
