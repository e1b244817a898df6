// @ts-check
// What revised one minute of an advertiser, over all its ads.
import { path } from "../lib/address.js";
import { MAX_PAGE, get } from "../lib/api.js";
import { revisionColumns } from "../explain/window.js";
import { count } from "../lib/numbers.js";
import { MINUTE_MS, iso } from "../lib/time.js";
import { windowAddress } from "../ui/links.js";
import { card, link, note } from "../ui/parts.js";
import { table } from "../ui/table.js";

const MAX_ROWS = 500;

/** @typedef {{minute: Api.Window, entries: Api.Entry[], isWhole: boolean}} Revisions */

/**
 * The entries of a minute, as of its figures, that are not of clicks on time.
 * @param {Visit} visit
 * @param {Api.Window} minute
 * @param {Revisions | null | undefined} known is given back if the minute has not changed, since a large one is long to read
 * @returns {Promise<Revisions>}
 */
export async function loadRevisions({ values: [advertiser], signal }, minute, known) {
  const figures = /** @type {const} */ (["start", "watermark", "clicks", "voided", "cost_micros"]);
  if (known && figures.every((name) => known.minute[name] === minute[name])) return known;
  const query = { from: minute.start, to: iso(Date.parse(minute.start) + MINUTE_MS), limit: MAX_PAGE };
  const isWanted = (/** @type {Api.Entry} */ entry) =>
    entry.reason !== "on_time" && Date.parse(entry.watermark) <= Date.parse(minute.watermark);
  /** @type {Api.Entry[]} */
  const entries = [];
  let cursor;
  do {
    const page = await get(path`/v1/advertisers/${advertiser}/ledger`, { ...query, cursor }, signal);
    entries.push(...page.entries.filter(isWanted));
    cursor = page.next_cursor;
  } while (cursor && entries.length <= MAX_ROWS);
  return { minute, entries: entries.slice(0, MAX_ROWS), isWhole: entries.length <= MAX_ROWS };
}

/**
 * @param {Visit} visit
 * @param {Revisions} revisions
 */
export function revisionsCard({ query }, { entries, isWhole }) {
  /** @type {Column<Api.Entry>} */
  const ad = {
    title: "Ad",
    cell: (entry) =>
      link(windowAddress(entry.advertiser_id, entry.ad_id, entry.window_start, query), `Ad ${entry.ad_id}`),
  };
  return card(
    "What revised this minute",
    table([ad, ...revisionColumns(query)], entries),
    !isWhole &&
      note(`These are the first ${count(MAX_ROWS)} by ad id, and only their ads are marked. Open an ad for its own.`),
  );
}
