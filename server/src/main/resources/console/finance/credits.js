// @ts-check
// Credits and charges.
import { go, href } from "../lib/address.js";
import { fill, h } from "../lib/dom.js";
import { inCurrency, money } from "../lib/numbers.js";
import { may, session } from "../lib/session.js";
import { formatMinute } from "../lib/time.js";
import { field, form, idField } from "../ui/forms.js";
import { invoiceLink } from "../ui/links.js";
import { badge, card, given, heading, muted, notice, roleNote } from "../ui/parts.js";
import { numberColumn, pagedTable } from "../ui/table.js";
import { entryCard } from "./credit-entry.js";

/** @param {Visit} visit */
export function creditsPage(visit) {
  const { query, signal } = visit;
  const own = session().identity.advertiser_id;
  const { advertiser_id, period, credit_id } = query;
  const filters = [
    !own && idField("Only advertiser", "advertiser_id", { value: advertiser_id }),
    field("Billed to", "period", { type: "date", value: period }),
    field("Credit id", "credit_id", { value: credit_id, maxlength: 128 }),
  ];
  const table = () => creditsTable(signal, own ?? advertiser_id, { period, credit_id });
  const list = h("div", {}, table());
  return [
    heading("Credits and charges", {
      about: "Each is a line on the advertiser's next invoice. Only another entry undoes it.",
    }),
    may("credits") ? entryCard(visit, () => fill(list, table())) : !own && roleNote("enter one", "credits"),
    card(
      "Entries, oldest first",
      form("Filter", filters, (values) => go(href("/credits", values))),
      credit_id !== credit_id?.trim() &&
        notice("warn", "The credit id begins or ends with a space, which counts as part of it."),
      list,
    ),
  ];
}

/**
 * @param {AbortSignal} signal
 * @param {string | undefined} advertiser
 * @param {Query} query
 */
export function creditsTable(signal, advertiser, query) {
  /** @type {(Column<Api.Credit> | false)[]} */
  const columns = [
    { title: "Entry", cell: (credit) => [`No. ${credit.number} `, h("div", {}, muted(given(credit.credit_id)))] },
    !advertiser && { title: "Advertiser", cell: (credit) => credit.advertiser_id },
    { title: "Billed to", cell: (credit) => invoiceLink(credit.advertiser_id, credit.billing_period) },
    { title: "For", cell: subject },
    { title: "Public reason", kind: "text", cell: (credit) => given(credit.public_reason) },
    may("finance", "credits") && {
      title: "Reason, for staff",
      kind: "text",
      cell: (credit) => [
        given(credit.reason),
        h("div", {}, muted(`${credit.author}, ${formatMinute(credit.received_at)}`)),
      ],
    },
    numberColumn(inCurrency("Change to the bill"), (credit) => money(-credit.amount_micros, "+")),
  ];
  return pagedTable(signal, {
    path: advertiser ? `/v1/advertisers/${encodeURIComponent(advertiser)}/credits` : "/v1/credits",
    query,
    field: "credits",
    columns: columns.filter((column) => column !== false),
    whenEmpty: query.credit_id
      ? "No entry matches this filter, which names a credit id."
      : query.period
        ? `No credits or charges are billed to ${query.period}.`
        : "No credits or charges.",
  });
}

/** @param {Api.Credit} credit */
function subject({ kind, ad_id, service_period }) {
  const details = [ad_id && `ad ${ad_id}`, service_period].filter(Boolean).join(", ");
  return [badge(kind), details && h("div", {}, muted(details))];
}
