// @ts-check
import { fill, h } from "../lib/dom.js";
import { describe } from "./errors.js";
import { notice } from "./parts.js";

/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @param {string} label
 * @param {string} name
 * @param {Attributes} attributes
 */
export function field(label, name, attributes = {}) {
  return h(
    "label",
    {},
    h("span", {}, label),
    h("input", { name, autocomplete: "off", spellcheck: "false", ...attributes }),
  );
}

/**
 * An id is typed as text, since a number input would round it.
 * @param {string} label
 * @param {string} name
 * @param {Attributes} attributes
 */
export function idField(label, name, attributes = {}) {
  return field(label, name, {
    inputmode: "numeric",
    pattern: "[1-9][0-9]{0,18}",
    title: "A whole number from 1",
    ...attributes,
  });
}

/** A reason that must be given. */
export function reasonField() {
  return field("Reason, for staff only", "reason", {
    required: true,
    pattern: ".*\\S.*",
    title: "More than spaces",
    maxlength: 1024,
    size: 50,
  });
}

/**
 * A form that shows what its action returns, or why it failed.
 * @param {string} submitLabel
 * @param {Content} fields
 * @param {(values: Record<string, string>) => Content | void | Promise<Content | void>} submit
 */
export function form(submitLabel, fields, submit) {
  const outcome = h("div", { class: "outcome stack" });
  const button = h("button", { class: "primary" }, submitLabel);
  const element = h("form", {}, fields, button);
  let isEdited = false;
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    if (button.ariaDisabled) return;
    const values = Object.fromEntries([...new FormData(element)].map(([name, value]) => [name, String(value)]));
    isEdited = false;
    run(button, outcome, async () => {
      const content = await submit(values);
      return isEdited ? null : content;
    });
  });
  // An outcome, such as a preview, holds only for the values that led to it, also if it is still on its way.
  element.addEventListener("input", () => {
    isEdited = true;
    fill(outcome);
  });
  return h("div", {}, element, outcome);
}

/**
 * A button that shows what its action returns, or why it failed.
 * @param {string} label
 * @param {() => Promise<Content | void>} act
 * @param {"" | "primary" | "danger"} look
 */
export function action(label, act, look = "") {
  const outcome = h("div", { class: "outcome" });
  const button = h("button", { type: "button", class: look, click: () => run(button, outcome, act) }, label);
  return h("div", { class: "action" }, button, outcome);
}

/**
 * Asks before something that changes what is billed. Leaving the page that asks is a no.
 * @param {AbortSignal} signal the page's
 * @param {string} verb
 * @param {Content} consequence
 * @returns {Promise<boolean>}
 */
export async function confirmed(signal, verb, consequence) {
  if (signal.aborted) return false;
  const dialog = h(
    "dialog",
    { "aria-label": verb },
    h("h2", {}, `${verb}?`),
    h("p", {}, consequence),
    h(
      "div",
      { class: "actions" },
      h("button", { autofocus: true, click: () => dialog.close() }, "Cancel"),
      h("button", { class: "danger", click: () => dialog.close("yes") }, verb),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
  signal.addEventListener("abort", () => dialog.close());
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes" && !signal.aborted);
    }),
  );
}

/**
 * The button is marked busy rather than disabled, which would take the focus from it.
 * @param {HTMLButtonElement} button
 * @param {HTMLElement} outcome
 * @param {() => Content | void | Promise<Content | void>} act
 */
async function run(button, outcome, act) {
  if (button.ariaDisabled) return;
  button.ariaDisabled = "true";
  fill(outcome);
  try {
    fill(outcome, (await act()) ?? null);
  } catch (error) {
    fill(outcome, notice("bad", describe(error)));
  } finally {
    button.ariaDisabled = null;
  }
}
