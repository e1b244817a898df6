// @ts-check
// The ids of entries that were sent, and whose outcome the user has not seen. The advertiser's next entry takes such an id,
// so at most one of the two is stored. Local storage outlasts a reload and a closed tab. Each id has its own key, so that
// no tab overwrites another's.
import { session } from "../lib/session.js";

/**
 * @typedef {object} Sent
 * @property {string} creditId
 * @property {string} advertiser
 * @property {string[]} amounts in micros, of all entries that were sent with this id. They tell which id a repeat must take
 * @property {string} digest of the last entry that was sent with this id
 * @property {boolean} [isNoted] whether the user has read that it is not stored so far, or was refused
 */

function prefix() {
  return `clickledger.unanswered-entry ${JSON.stringify(session().identity.name)} `;
}

/** @returns {Sent[]} */
export function unanswered() {
  return Object.entries(localStorage)
    .filter(([key]) => key.startsWith(prefix()))
    .map(([, sent]) => JSON.parse(sent));
}

export function newCreditId() {
  return `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
}

/**
 * Tells entries apart without keeping their reasons in the browser. A page that is served over plain HTTP has no `crypto.subtle`.
 * @param {Pick<Api.Credit, "amount_micros" | "kind" | "reason" | "public_reason" | "ad_id" | "service_period">} entry
 */
export function digestOf({ amount_micros, kind, reason, public_reason, ad_id, service_period }) {
  const text = JSON.stringify([String(amount_micros), kind, reason, public_reason, ad_id, service_period]);
  const bytes = new TextEncoder().encode(text);
  return String(bytes.reduce((sum, byte) => (sum * 257n + BigInt(byte)) % (2n ** 61n - 1n), 0n));
}

/** @param {Sent} sent */
export function markSent(sent) {
  localStorage.setItem(prefix() + sent.creditId, JSON.stringify(sent));
}

/**
 * The id is kept, since the entry may still arrive.
 * @param {string} creditId
 */
export function markNoted(creditId) {
  const sent = unanswered().find((other) => other.creditId === creditId);
  if (sent) markSent({ ...sent, isNoted: true });
}

/**
 * Only for an id that is stored.
 * @param {string} creditId
 */
export function markSeen(creditId) {
  localStorage.removeItem(prefix() + creditId);
}
