// @ts-check
import { changed, path } from "../lib/address.js";
import { get, getAll } from "../lib/api.js";
import { count, inCurrency, money, signedCount } from "../lib/numbers.js";
import { MINUTE_MS, formatInstant, formatMinute, formatSecond, formatWatermark, iso, startOf } from "../lib/time.js";
import { field, form } from "../ui/forms.js";
import { adLink, advertiserLink, clickLink, invoiceLink, revisionLink } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, empty, given, heading, link, muted, note, notice, tiles } from "../ui/parts.js";
import { numberColumn, pagedTable, table } from "../ui/table.js";
import { reasonBadge } from "./words.js";

const REFRESH_MS = 5_000;

/** @typedef {{watermark: string, entries: Api.Entry[]}} Ledger */

/**
 * The revisions of one ad's minute.
 * @param {Visit} visit
 */
export function windowPage(visit) {
  const {
    values: [advertiser, ad, time],
    query: { as_of: earlier },
    signal,
  } = visit;
  const startMs = startOf(Date.parse(time), "minute");
  const start = iso(startMs);
  const minute = { from: start, to: iso(startMs + MINUTE_MS) };

  /** @returns {Promise<Ledger>} */
  async function load() {
    /** @type {Ledger} */
    const ledger = await getAll(
      path`/v1/advertisers/${advertiser}/ledger`,
      "entries",
      { ad_id: ad, ...minute },
      signal,
    );
    if (!earlier || Date.parse(earlier) >= Date.parse(ledger.watermark)) return ledger;
    // The watermark may have been behind at that time, and the figures include only what it does.
    const { watermark } = await get(
      path`/v1/advertisers/${advertiser}/ads/${ad}/counts`,
      { ...minute, as_of: earlier },
      signal,
    );
    return {
      watermark,
      entries: ledger.entries.filter((entry) => Date.parse(entry.watermark) <= Date.parse(watermark)),
    };
  }

  /** @param {Ledger} ledger */
  function render(ledger) {
    return [
      earlier &&
        notice(
          "warn",
          `These are the figures as they stood at ${formatWatermark(ledger.watermark)}. `,
          link(changed(visit, { as_of: null }), "Show the latest"),
        ),
      revisions(ledger),
    ];
  }

  /** @param {Ledger} ledger */
  function revisions({ watermark, entries }) {
    const latest = entries.at(-1);
    const asOf = note(`As of the watermark ${formatWatermark(watermark)}.`);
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
      card("Revisions", table(revisionColumns(visit.query), entries), asOf),
    ];
  }

  return [
    heading(`The minute from ${formatMinute(start)}`, {
      trail: [
        advertiserLink(advertiser, `Advertiser ${advertiser}`, visit.query),
        adLink(advertiser, ad, `Ad ${ad}`, visit.query),
      ],
      about:
        "A published figure is never overwritten: each change is a new revision. Choose one to see the clicks that caused it.",
    }),
    loaded(signal, load, render, () => REFRESH_MS),
    rawClicksCard(path`/v1/advertisers/${advertiser}/ads/${ad}/clicks`, minute, load, signal),
  ];
}

/**
 * Read only when asked for, since it searches every click shard.
 * @param {string} clicksPath
 * @param {Query} minute
 * @param {() => Promise<Ledger>} loadLedger
 * @param {AbortSignal} signal
 */
function rawClicksCard(clicksPath, minute, loadLedger, signal) {
  return card(
    "Raw clicks",
    form("List the clicks", field("Only this source", "source", { maxlength: 128 }), async ({ source }) => {
      const ledger = await loadLedger();
      const voids = await voidsOf(ledger.entries, signal);
      const columns = rawColumns(voids, ledger.watermark);
      return [
        pagedTable(signal, {
          path: clicksPath,
          query: { ...minute, source },
          field: "clicks",
          columns,
          whenEmpty: "No such click.",
        }),
        note(
          voids
            ? `Voids are marked as of the watermark ${formatWatermark(ledger.watermark)}.`
            : "Which of these are void is not known here: the causes of this minute's revisions don't account for all its voids.",
        ),
      ];
    }),
  );
}

/** @param {{click_id: string, event_time: string}} click */
function keyOf(click) {
  return `${click.event_time} ${click.click_id}`;
}

/**
 * The clicks that these revisions leave void, or null if their causes don't add up to that, as after a recount.
 * @param {Api.Entry[]} entries
 * @param {AbortSignal} signal
 */
async function voidsOf(entries, signal) {
  /** @type {Map<string, number>} */
  const net = new Map();
  for (const entry of entries.filter(({ reason }) => reason === "fraud" || reason === "reinstated")) {
    /** @type {Api.Revision} */
    const { causes } = await getAll(
      path`/v1/advertisers/${entry.advertiser_id}/ledger/${entry.entry_id}`,
      "causes",
      {},
      signal,
    );
    for (const cause of causes) {
      net.set(keyOf(cause), (net.get(keyOf(cause)) ?? 0) + (cause.change === "void" ? 1 : -1));
    }
  }
  const voids = new Set([...net].filter(([, times]) => times > 0).map(([key]) => key));
  return voids.size === (entries.at(-1)?.voided ?? 0) ? voids : null;
}

/**
 * @param {Set<string> | null} voids
 * @param {string} watermark
 * @returns {Column<Api.Attempt>[]}
 */
function rawColumns(voids, watermark) {
  /** @param {Api.Attempt} click */
  function state(click) {
    if (click.status === "duplicate") return badge("duplicate");
    if (voids?.has(keyOf(click))) return badge("void", "bad");
    if (Date.parse(click.received_at) >= Date.parse(watermark)) return muted("after the watermark");
    return voids ? badge("billable", "good") : muted("billable or void");
  }
  return [
    { title: "Click", cell: (click) => clickLink(click.click_id, click.event_time) },
    { title: "Counted as", cell: state },
    { title: "Clicked", cell: (click) => formatInstant(click.event_time) },
    { title: "Received", cell: (click) => formatInstant(click.received_at) },
    { title: "Source", kind: "text", cell: (click) => given(click.source) },
    numberColumn(inCurrency("Cost"), (click) => money(click.cost_micros)),
  ];
}

/**
 * @param {Query} view
 * @returns {Column<Api.Entry>[]}
 */
export function revisionColumns(view) {
  return [
    { title: "Revision", cell: (entry) => revisionLink(entry, `Revision ${entry.revision}`, view) },
    { title: "Reason", cell: (entry) => reasonBadge(entry.reason) },
    { title: "Recorded", cell: (entry) => formatSecond(entry.recorded_at) },
    { title: "Billed to", cell: (entry) => invoiceLink(entry.advertiser_id, entry.billing_period) },
    numberColumn("Change in clicks", (entry) => signedCount(entry.clicks_delta)),
    numberColumn("Change in spend", (entry) => money(entry.cost_delta_micros, "+")),
    numberColumn("Billable", (entry) => count(entry.clicks)),
    numberColumn(inCurrency("Spend"), (entry) => money(entry.cost_micros)),
  ];
}
