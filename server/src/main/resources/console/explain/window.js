// @ts-check
import { path } from "../lib/address.js";
import { getAll } from "../lib/api.js";
import { count, inCurrency, money, signedCount } from "../lib/numbers.js";
import { MINUTE_MS, formatInstant, formatMinute, formatSecond, iso } from "../lib/time.js";
import { field, form } from "../ui/forms.js";
import { adLink, advertiserLink, clickLink, invoiceLink, revisionLink } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, empty, given, heading, note, tiles } from "../ui/parts.js";
import { numberColumn, pagedTable, table } from "../ui/table.js";
import { reasonBadge } from "./words.js";

const REFRESH_MS = 5_000;

/**
 * The revisions of one ad's minute.
 * @param {Visit} visit
 */
export function windowPage({ values: [advertiser, ad, start], signal }) {
  const minute = { from: start, to: iso(Date.parse(start) + MINUTE_MS) };
  const query = { ad_id: ad, ...minute };

  /** @param {{watermark: string, entries: Api.Entry[]}} ledger */
  function render({ watermark, entries }) {
    const latest = entries.at(-1);
    const asOf = note(`As of the watermark ${formatSecond(watermark)}.`);
    if (!latest) {
      return card(
        "Revisions",
        empty(
          Date.parse(start) < Date.parse(watermark) ? "No click has been counted in this minute." : "Not known yet.",
        ),
        asOf,
      );
    }
    return [
      tiles(
        ["Gross clicks", count(latest.clicks + latest.voided)],
        ["Voided", count(latest.voided)],
        ["Billable clicks", count(latest.clicks)],
        [inCurrency("Spend"), money(latest.cost_micros)],
      ),
      card("Revisions", table(columns(), entries), asOf),
    ];
  }

  return [
    heading(`The minute from ${formatMinute(start)}`, {
      trail: [advertiserLink(advertiser, `Advertiser ${advertiser}`), adLink(advertiser, ad, `Ad ${ad}`)],
      about:
        "A published figure is never overwritten: each change is a new revision. Choose one to see the clicks that caused it.",
    }),
    loaded(
      signal,
      () => getAll(path`/v1/advertisers/${advertiser}/ledger`, "entries", query, signal),
      render,
      () => REFRESH_MS,
    ),
    rawClicksCard(path`/v1/advertisers/${advertiser}/ads/${ad}/clicks`, minute, signal),
  ];
}

/**
 * Read only when asked for, since it searches every click shard.
 * @param {string} clicksPath
 * @param {Query} minute
 * @param {AbortSignal} signal
 */
function rawClicksCard(clicksPath, minute, signal) {
  /** @type {Column<Api.Attempt>[]} */
  const columns = [
    { title: "Click", cell: (click) => clickLink(click.click_id, click.event_time) },
    { title: "Counted as", cell: (click) => badge(click.status) },
    { title: "Clicked", cell: (click) => formatInstant(click.event_time) },
    { title: "Received", cell: (click) => formatInstant(click.received_at) },
    { title: "Source", kind: "text", cell: (click) => given(click.source) },
    numberColumn(inCurrency("Cost"), (click) => money(click.cost_micros)),
  ];
  return card(
    "Raw clicks",
    form("List the clicks", field("Only this source", "source", { maxlength: 128 }), ({ source }) =>
      pagedTable(signal, {
        path: clicksPath,
        query: { ...minute, source },
        field: "clicks",
        columns,
        whenEmpty: "No such click.",
      }),
    ),
  );
}

/** @returns {Column<Api.Entry>[]} */
function columns() {
  return [
    { title: "Revision", cell: (entry) => revisionLink(entry, `Revision ${entry.revision}`) },
    { title: "Reason", cell: (entry) => reasonBadge(entry.reason) },
    { title: "Recorded", cell: (entry) => formatSecond(entry.recorded_at) },
    { title: "Billed to", cell: (entry) => invoiceLink(entry.advertiser_id, entry.billing_period) },
    numberColumn("Change in clicks", (entry) => signedCount(entry.clicks_delta)),
    numberColumn("Change in spend", (entry) => money(entry.cost_delta_micros, "+")),
    numberColumn("Billable", (entry) => count(entry.clicks)),
    numberColumn(inCurrency("Spend"), (entry) => money(entry.cost_micros)),
  ];
}
