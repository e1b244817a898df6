// @ts-check
// Links between pages. Where the reader's role may not follow one, it is plain text.
import { href, path } from "../lib/address.js";
import { may } from "../lib/session.js";
import { endOf, iso, startOfDay } from "../lib/time.js";
import { given, link } from "./parts.js";

/**
 * @param {string} advertiser
 * @param {Query} [query]
 */
export function dashboardAddress(advertiser, query) {
  return href(path`/advertisers/${advertiser}`, query);
}

/**
 * The dashboard of one billing day.
 * @param {string} advertiser
 * @param {string} day
 */
export function dayAddress(advertiser, day) {
  const startMs = startOfDay(day);
  return dashboardAddress(advertiser, { from: iso(startMs), to: iso(endOf(startMs, "day")) });
}

/**
 * A dashboard's range, step and watermark. The pages below it hand them on, so that their links lead back to the same figures.
 * @param {Query} query
 */
function viewOf({ range, from, to, step, as_of } = {}) {
  return { range, from, to, step, as_of };
}

/**
 * @param {string} advertiser
 * @param {string} label
 * @param {Query} [view]
 */
export function advertiserLink(advertiser, label = advertiser, view) {
  return link(dashboardAddress(advertiser, viewOf(view)), label);
}

/**
 * @param {string} advertiser
 * @param {string} ad
 * @param {string} label
 * @param {Query} [view]
 */
export function adLink(advertiser, ad, label = ad, view) {
  return link(dashboardAddress(advertiser, { ad, ...viewOf(view) }), label);
}

/**
 * @param {string} advertiser
 * @param {string} ad
 * @param {string | number} start
 * @param {Query} [view]
 */
export function windowAddress(advertiser, ad, start, view) {
  return href(path`/advertisers/${advertiser}/ads/${ad}/windows/${iso(new Date(start).getTime())}`, viewOf(view));
}

/**
 * @param {Api.Entry} entry
 * @param {string} label
 * @param {Query} [view]
 */
export function revisionLink(entry, label, view) {
  return link(href(path`/advertisers/${entry.advertiser_id}/entries/${entry.entry_id}`, viewOf(view)), label);
}

/**
 * @param {string} advertiser
 * @param {string} campaign
 * @param {string} [from] the first of its days to show
 */
export function campaignLink(advertiser, campaign, from) {
  return link(href(path`/advertisers/${advertiser}/campaigns/${campaign}`, { from }), campaign);
}

/** @param {string} period */
export function periodLink(period) {
  return may("finance", "fraud") ? link(href(path`/periods/${period}`), period) : period;
}

/**
 * @param {string} advertiser
 * @param {string} period
 */
export function invoiceAddress(advertiser, period) {
  return href(path`/advertisers/${advertiser}/invoices/${period}`);
}

/**
 * @param {string} advertiser
 * @param {string} period
 */
export function invoiceLink(advertiser, period, label = period) {
  return may("finance", "advertiser") ? link(invoiceAddress(advertiser, period), label) : label;
}

/**
 * @param {string} clickId
 * @param {string | null} [eventTime] finds the click past the horizon
 */
export function clickLink(clickId, eventTime) {
  return may("finance", "fraud")
    ? link(href("/clicks", { id: clickId, event_time: eventTime }), given(clickId))
    : given(clickId);
}
