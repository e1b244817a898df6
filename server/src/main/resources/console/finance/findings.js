// @ts-check
// What a seal reports without billing it.
import { href, path } from "../lib/address.js";
import { inCurrency, money } from "../lib/numbers.js";
import { formatSecond } from "../lib/time.js";
import { badge, card, given, link, note } from "../ui/parts.js";
import { numberColumn, pagedTable } from "../ui/table.js";

/**
 * @param {string} period
 * @param {AbortSignal} signal
 */
export function conflictsCard(period, signal) {
  /** @type {Column<Api.Conflict>[]} */
  const columns = [
    {
      title: "Click",
      cell: (row) => link(href("/clicks", { id: row.click_id, received_at: row.received_at }), given(row.click_id)),
    },
    { title: "Retry received", cell: (row) => formatSecond(row.received_at) },
    { title: "Counted: advertiser / ad", cell: (row) => `${row.click_advertiser_id} / ${row.click_ad_id}` },
    { title: "Retry: advertiser / ad", cell: (row) => `${row.advertiser_id} / ${row.ad_id}` },
    numberColumn(inCurrency("Counted cost"), (row) => money(row.click_cost_micros)),
    numberColumn(inCurrency("Retry's cost"), (row) => money(row.cost_micros)),
  ];
  return card(
    "Conflicts",
    note("Retries that named another advertiser, ad or cost than their click. Only the first copy is counted."),
    pagedTable(signal, {
      path: path`/v1/periods/${period}/conflicts`,
      field: "conflicts",
      columns,
      whenEmpty: "None.",
    }),
  );
}

/**
 * @param {string} period
 * @param {AbortSignal} signal
 */
export function unmatchedCard(period, signal) {
  /** @type {Column<Api.Unmatched>[]} */
  const columns = [
    { title: "Verdict", kind: "text", cell: (row) => given(row.verdict_id) },
    { title: "Action", cell: (row) => badge(row.action) },
    { title: "Click", cell: (row) => given(row.click_id) },
    { title: "Received", cell: (row) => formatSecond(row.received_at) },
  ];
  return card(
    "Unmatched verdicts",
    note("Voids whose click, and retractions whose void, did not come within 24 hours. They had no effect."),
    pagedTable(signal, { path: path`/v1/periods/${period}/unmatched`, field: "verdicts", columns, whenEmpty: "None." }),
  );
}
