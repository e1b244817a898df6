// @ts-check
import { h } from "./dom.js";
import { session } from "./session.js";

const MICRO_DIGITS = 6;
const MICROS_PER_UNIT = 1_000_000n;
const MINUS = "\u2212";
const GROUPED = new Intl.NumberFormat("en-US");

/** @param {number | bigint} value */
export function count(value) {
  return GROUPED.format(value || 0).replace("-", MINUS);
}

/** @param {number} value */
export function signedCount(value) {
  return (value > 0 ? "+" : "") + count(value);
}

/**
 * @param {number} value
 * @param {string} noun
 */
export function counted(value, noun) {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/**
 * @param {number} part
 * @param {number} whole
 */
export function percent(part, whole) {
  return `${(whole ? (100 * part) / whole : 0).toFixed(1)}%`;
}

/**
 * An amount with every micro. Digits below the currency's minor unit are set small, and left blank when all are zero.
 * @param {bigint} micros
 * @param {string} plus what to put before a positive amount
 */
export function money(micros, plus = "") {
  const digits = session().billing.currency_digits;
  const size = micros < 0n ? -micros : micros;
  const fraction = (size % MICROS_PER_UNIT).toString().padStart(MICRO_DIGITS, "0");
  const sign = micros < 0n ? MINUS : micros > 0n ? plus : "";
  const minor = digits > 0 ? `.${fraction.slice(0, digits)}` : "";
  const rest = (digits > 0 ? "" : ".") + fraction.slice(digits);
  return h(
    "span",
    { class: "money" },
    sign + count(size / MICROS_PER_UNIT) + minor,
    h("span", { class: /[1-9]/.test(rest) ? "micros" : "micros none" }, rest),
  );
}

/**
 * An amount due, which has no digits below the minor unit.
 * @param {bigint} minorUnits
 */
export function amountDue(minorUnits) {
  const amount = money(minorUnits * 10n ** BigInt(MICRO_DIGITS - session().billing.currency_digits));
  amount.lastChild?.remove();
  return amount;
}

/** @param {string} title */
export function inCurrency(title) {
  return `${title} (${session().billing.currency})`;
}

/**
 * @param {Api.Totals[]} parts
 * @returns {Api.Totals}
 */
export function sum(parts) {
  const total = { clicks: 0, voided: 0, cost_micros: 0n };
  for (const part of parts) {
    total.clicks += part.clicks;
    total.voided += part.voided;
    total.cost_micros += part.cost_micros;
  }
  return total;
}
