// @ts-check
import { path } from "../lib/address.js";
import { getAll } from "../lib/api.js";
import { count, inCurrency, money, sum } from "../lib/numbers.js";
import { formatMinute } from "../lib/time.js";
import { advertiserLink, invoiceLink, windowAddress } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { card, heading, link, tiles } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";

/**
 * The windows behind an invoice line. A day has few enough to fetch them all, and so to show their sum.
 * @param {Visit} visit
 */
export function linePage({ values: [advertiser, period, ad, day], signal }) {
  /** @type {Column<Api.LineWindow>[]} */
  const columns = [
    {
      title: "Minute",
      cell: (window) => link(windowAddress(advertiser, ad, window.start), formatMinute(window.start)),
    },
    numberColumn("Voided", (window) => count(window.voided)),
    numberColumn("Billed clicks", (window) => count(window.clicks)),
    numberColumn(inCurrency("Cost"), (window) => money(window.cost_micros)),
  ];

  /** @param {{windows: Api.LineWindow[]}} answer */
  function render({ windows }) {
    const total = sum(windows);
    return [
      tiles(
        ["Minutes", count(windows.length)],
        ["Voided", count(total.voided)],
        ["Billed clicks", count(total.clicks)],
        [inCurrency("Cost"), money(total.cost_micros)],
      ),
      card("Minutes", table(columns, windows, "The invoice has no such line.")),
    ];
  }

  const windowsPath = path`/v1/periods/${period}/invoices/${advertiser}/lines/${ad}/${day}`;
  return [
    heading(`Ad ${ad} on ${day}`, {
      trail: [
        advertiserLink(advertiser, `Advertiser ${advertiser}`),
        invoiceLink(advertiser, period, `Invoice for ${period}`),
      ],
      about: "What each minute contributes to this line of the invoice. Choose one to see its revisions.",
    }),
    loaded(signal, () => getAll(windowsPath, "windows", {}, signal), render),
  ];
}
