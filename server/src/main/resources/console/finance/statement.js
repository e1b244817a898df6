// @ts-check
import { href, path } from "../lib/address.js";
import { get } from "../lib/api.js";
import { amountDue, count, inCurrency, money } from "../lib/numbers.js";
import { advertiserLink, periodLink } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { card, heading, link, tiles } from "../ui/parts.js";
import { table } from "../ui/table.js";
import { invoiceColumns, lessOverdelivery } from "./invoice.js";

const REFRESH_MS = 5_000;

/** @param {Visit} visit */
export function statementPage({ values: [advertiser, month], signal }) {
  /** @param {Api.Statement} statement */
  function render(statement) {
    const columns = invoiceColumns({ title: "Period", cell: (invoice) => periodLink(invoice.period) });
    return [
      tiles(
        ["Billed clicks", count(statement.clicks), `After ${count(statement.voided)} voided`],
        [inCurrency("Cost"), money(statement.cost_micros), lessOverdelivery(statement, "span")],
        [inCurrency("Credits and charges"), money(-statement.credits_micros, "+")],
        [
          inCurrency("Amount due"),
          amountDue(statement.amount_due),
          statement.final ? "Final" : "So far: the month has unsealed days",
        ],
      ),
      card("Its invoices", table(columns, statement.invoices, "No invoice in this month.")),
    ];
  }
  const trail = [
    advertiserLink(advertiser, `Advertiser ${advertiser}`),
    link(href(path`/advertisers/${advertiser}/invoices`), "Invoices"),
  ];
  return [
    heading(`Statement for ${month}`, { trail }),
    loaded(
      signal,
      () => get(path`/v1/advertisers/${advertiser}/statements/${month}`, {}, signal),
      render,
      (statement) => (statement.final ? null : REFRESH_MS),
    ),
  ];
}
