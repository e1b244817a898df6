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

/** @param {string} advertiser */
export function advertiserLink(advertiser, label = advertiser) {
  return link(dashboardAddress(advertiser), label);
}

/**
 * @param {string} advertiser
 * @param {string} ad
 */
export function adLink(advertiser, ad, label = ad) {
  return link(dashboardAddress(advertiser, { ad }), label);
}

/**
 * @param {string} advertiser
 * @param {string} ad
 * @param {string | number} start
 * @param {string} [asOf] an earlier watermark
 */
export function windowAddress(advertiser, ad, start, asOf) {
  return href(path`/advertisers/${advertiser}/ads/${ad}/windows/${iso(new Date(start).getTime())}`, { as_of: asOf });
}

/**
 * @param {Api.Entry} entry
 * @param {string} label
 */
export function revisionLink(entry, label) {
  return link(href(path`/advertisers/${entry.advertiser_id}/entries/${entry.entry_id}`), label);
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
