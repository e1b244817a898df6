// @ts-check
// The ids of entries that were sent, and whose outcome the user has not seen. The advertiser's next entry takes the same id,
// so at most one of the two is stored. Local storage outlasts a reload and a closed tab. It holds only ids.
import { session } from "../lib/session.js";

function prefix() {
  return `clickledger.unanswered ${JSON.stringify(session().identity.name)} `;
}

/** @returns {{advertiser: string, creditId: string}[]} */
export function unanswered() {
  return Object.entries(localStorage)
    .filter(([key]) => key.startsWith(prefix()))
    .map(([key, creditId]) => ({ advertiser: key.slice(prefix().length), creditId }));
}

/** @param {string} advertiser */
export function nextCreditId(advertiser) {
  return (
    localStorage.getItem(prefix() + advertiser) ??
    `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`
  );
}

/**
 * @param {string} advertiser
 * @param {string} creditId
 */
export function markSent(advertiser, creditId) {
  localStorage.setItem(prefix() + advertiser, creditId);
}

/**
 * @param {string} advertiser
 * @param {string} creditId
 */
export function markSeen(advertiser, creditId) {
  if (localStorage.getItem(prefix() + advertiser) === creditId) localStorage.removeItem(prefix() + advertiser);
}
