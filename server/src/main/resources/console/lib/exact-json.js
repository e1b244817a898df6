// @ts-check

const MONEY = /_micros$|^amount_due$/;

/**
 * Parses an answer. Money may have 128 bits, so it is taken from the source text and never from the rounded number.
 * @param {string} text
 * @returns {any}
 */
export function parseExactly(text) {
  return JSON.parse(text, revive);
}

/**
 * @param {string} key
 * @param {unknown} value
 * @param {{source?: string}} [context] missing in older browsers
 */
function revive(key, value, context) {
  if (typeof value !== "number" || !MONEY.test(key)) return value;
  if (context?.source) return BigInt(context.source);
  if (Number.isSafeInteger(value)) return BigInt(value);
  throw new Error("This browser can't read so large an amount exactly. Please update it.");
}
