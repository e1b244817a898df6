// @ts-check
import { path } from "../lib/address.js";
import { get } from "../lib/api.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { formatSecond } from "../lib/time.js";
import { dayAddress } from "../ui/links.js";
import { loaded, resting, wordsOn } from "../ui/loading.js";
import { card, link, note, sideBySide, tiles } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";
import { lessOverdelivery } from "./invoice.js";

const REFRESH_MS = 5_000;
/** A full day takes the ledger seconds to sum, so an open page rests this many times as long as it waited. */
const REST = 20;

/**
 * What an unsealed period bills so far, and whose bills differ most from the day before.
 * @param {AbortSignal} signal
 * @param {string} period
 */
export function runningTotal(signal, period) {
  const read = () => wordsOn(409, get(path`/v1/periods/${period}/running`, {}, signal));
  const { load, refreshMs } = resting(read, REFRESH_MS, REST);

  /** @type {Column<Api.AdvertiserChange>[]} */
  const columns = [
    { title: "Advertiser", cell: (row) => link(dayAddress(row.advertiser_id, period), row.advertiser_id) },
    numberColumn("So far", (row) => money(row.cost_micros)),
    numberColumn("Day before", (row) => money(row.day_before.cost_micros)),
    numberColumn(inCurrency("Change"), (row) => money(row.change_micros, "+")),
  ];

  /** @param {Api.RunningTotal | string} total */
  function render(total) {
    if (typeof total === "string") return note(total);
    return [
      tiles(
        ["Clicks so far", count(total.clicks), `Received before ${formatSecond(total.watermark)}`],
        [
          inCurrency("Cost so far"),
          money(total.cost_micros),
          ["With its changes to earlier days", lessOverdelivery(total, "div")],
        ],
        [inCurrency("Day before"), money(total.day_before.cost_micros), "The whole day"],
        [inCurrency("Credits and charges"), money(-total.credits_micros, "+"), "No part of the cost"],
      ),
      sideBySide(
        card("Largest rises", table(columns, total.rises)),
        card("Largest falls", table(columns, total.falls)),
      ),
    ];
  }
  return loaded(signal, load, render, refreshMs);
}
