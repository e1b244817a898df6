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
 * @property {string[]} unread those amounts whose outcome the user has not read
 * @property {boolean} [isTaken] whether an entry is known to be stored with this id, so that the unread ones never will be
 */

function prefix() {
  return `clickledger.unanswered-entry ${JSON.stringify(session().identity.name)} `;
}

/** @returns {Sent[]} */
export function unanswered() {
  return (
    Object.entries(localStorage)
      .filter(([key]) => key.startsWith(prefix()))
      .map(([, text]) => JSON.parse(text))
      // Release 0.4.1 kept one mark for all amounts.
      .map(({ isNoted, ...sent }) => ({ unread: isNoted ? [] : sent.amounts, ...sent }))
  );
}

/** Those whose id a next entry may take. */
export function untaken() {
  return unanswered().filter((sent) => !sent.isTaken);
}

/** @param {string} creditId */
export function unreadOf(creditId) {
  return unanswered().find((sent) => sent.creditId === creditId)?.unread ?? [];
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
 * An id is kept while an entry may still arrive with it, or the user has yet to read that one was not stored.
 * @param {string} creditId
 * @param {string[]} amounts whose outcome the user has read
 * @param {boolean} [isTaken] whether that outcome shows an entry stored with this id
 */
export function markRead(creditId, amounts, isTaken) {
  const sent = unanswered().find((other) => other.creditId === creditId);
  if (!sent) return;
  sent.unread = sent.unread.filter((amount) => !amounts.includes(amount));
  sent.isTaken ||= isTaken;
  if (sent.isTaken && sent.unread.length === 0) localStorage.removeItem(prefix() + creditId);
  else markSent(sent);
}
