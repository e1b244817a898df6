// @ts-check
// What the form for credits says of an entry. It always names the entry, since the fields above may hold another by then.
import { money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { formatMinute } from "../lib/time.js";
import { digestOf } from "./unanswered.js";

/** @import { Sent } from "./unanswered.js" */

/**
 * @param {string} advertiser
 * @param {bigint | string} micros
 */
export function sentWords(advertiser, micros) {
  return [BigInt(micros) > 0 ? "credit of " : "charge of ", size(BigInt(micros)), ` for advertiser ${advertiser}`];
}

/**
 * One sentence for each entry whose outcome is unread.
 * @param {Sent} sent
 * @param {string} fate
 */
export function unreadWords({ advertiser, unread }, fate) {
  return unread.map((micros) => ["Your ", sentWords(advertiser, micros), ` ${fate}. `]);
}

/** @param {Sent} sent */
export function displacedWords(sent) {
  return (
    sent.unread.length > 0 && [
      unreadWords(sent, "was not stored: it got no answer, and another entry took its place"),
      "If you meant both, enter it again. ",
    ]
  );
}

/**
 * @param {Api.Credit} entry
 * @param {Sent} sent with its id
 */
export function storedWords(entry, sent) {
  const others = { ...sent, unread: sent.unread.filter((micros) => BigInt(micros) !== entry.amount_micros) };
  return digestOf(entry) === sent.digest
    ? ["Its answer was lost, but this was stored: ", entryWords(entry), ". ", displacedWords(others)]
    : [
        "Your last entry was not entered, because your earlier try was stored: ",
        entryWords(entry),
        ". ",
        unreadWords(others, "was not stored"),
        "To add the last one too, press Understood and enter it again. ",
      ];
}

/** @param {Api.Credit} entry */
export function entryWords({ number, amount_micros, advertiser_id, ad_id, service_period, author, received_at }) {
  return [
    `No. ${number}, a `,
    sentWords(advertiser_id, amount_micros),
    ad_id && `, for ad ${ad_id}`,
    service_period && `, for the day ${service_period}`,
    `, by ${author} at ${formatMinute(received_at)}`,
  ];
}

/** @param {bigint} micros */
export function size(micros) {
  return [money(micros < 0 ? -micros : micros), ` ${session().billing.currency}`];
}
