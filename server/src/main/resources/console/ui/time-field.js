// @ts-check
import { fill, h } from "../lib/dom.js";
import { session } from "../lib/session.js";
import { formatOffset, iso, timesOf, wallClock } from "../lib/time.js";
import { field } from "./forms.js";

const FIRST_YEAR = 1970;
const LAST_YEAR = 9999;

/**
 * A time in the billing zone. For a reading that a clock change repeats, it asks which of the two is meant.
 * @param {string} label
 * @param {string} name
 * @param {string | undefined} initial
 * @param {import("./forms.js").Attributes} attributes
 */
export function timeField(label, name, initial, attributes = {}) {
  const value = initial && wallClock(initial).slice(0, attributes.step ? undefined : 16);
  const element = field(`${label} (${session().billing.zone})`, name, { type: "datetime-local", value, ...attributes });
  const input = /** @type {HTMLInputElement} */ (element.querySelector("input"));
  const which = element.appendChild(h("select", { "aria-label": `${label}: which of the two` }));

  /** @param {string} [chosen] an offset */
  function offerChoice(chosen) {
    const offsets = timesOf(input.value).map(formatOffset);
    which.hidden = offsets.length < 2;
    fill(
      which,
      offsets.map((offset, index) =>
        h("option", { value: offset, selected: offset === chosen }, `${index ? "Second" : "First"} time, ${offset}`),
      ),
    );
  }
  offerChoice(initial && formatOffset(Date.parse(initial)));
  input.addEventListener("input", () => offerChoice(which.hidden ? undefined : which.value));

  /** What was typed, as the API takes it. */
  function time() {
    if (!input.value) return undefined;
    const year = parseInt(input.value);
    if (year < FIRST_YEAR || year > LAST_YEAR) {
      throw new Error(`In the field “${label}”, type a year of four digits, from ${FIRST_YEAR} on.`);
    }
    const times = timesOf(input.value);
    if (times.length === 0)
      throw new Error(`In the field “${label}”, type another time: a clock change skips this one.`);
    return iso(times.find((ms) => formatOffset(ms) === which.value) ?? times[0]);
  }
  return { element, time };
}
