// @ts-check
// Credits and charges.
import { go, href } from "../lib/address.js";
import { write } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { inCurrency, money } from "../lib/numbers.js";
import { may, session } from "../lib/session.js";
import { formatMinute } from "../lib/time.js";
import { confirmed, field, form, idField } from "../ui/forms.js";
import { invoiceLink } from "../ui/links.js";
import { badge, card, given, heading, muted, note } from "../ui/parts.js";
import { numberColumn, pagedTable } from "../ui/table.js";

const KINDS = ["goodwill", "pricing", "overdelivery", "fraud"];
const MICRO_DIGITS = 6;

/** @param {Visit} visit */
export function creditsPage({ query, signal }) {
  const own = session().identity.advertiser_id;
  const { advertiser_id, period, credit_id } = query;
  const filters = [
    !own && idField("Only advertiser", "advertiser_id", { value: advertiser_id }),
    field("Billed to", "period", { type: "date", value: period }),
    field("Credit id", "credit_id", { value: credit_id, maxlength: 128 }),
  ];
  return [
    heading("Credits and charges", {
      about: "Each is a line on the advertiser's next invoice. Only another entry undoes it.",
    }),
    may("credits") && entryCard(signal),
    card(
      "Entries, oldest first",
      form("Filter", filters, (values) => go(href("/credits", values))),
      creditsTable(signal, own ?? advertiser_id, { period, credit_id }),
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
    { title: "Public reason", cell: (credit) => given(credit.public_reason) },
    may("finance", "credits") && {
      title: "Reason, for staff",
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
    whenEmpty: "No credits or charges.",
  });
}

/** @param {Api.Credit} credit */
function subject({ kind, ad_id, service_period }) {
  const details = [ad_id && `ad ${ad_id}`, service_period].filter(Boolean).join(", ");
  return [badge(kind), details && h("div", {}, muted(details))];
}

/** @param {AbortSignal} signal */
function entryCard(signal) {
  // Drawn once, so that sending again after a lost answer is a duplicate and no second credit.
  const creditId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
  const fields = [
    idField("Advertiser id", "advertiser", { required: true }),
    choice("Direction", "direction", ["credit", "charge"]),
    field(inCurrency("Amount"), "amount", {
      required: true,
      inputmode: "decimal",
      pattern: "[0-9]{1,9}(\\.[0-9]{1,6})?",
      title: "Digits, with a point before any decimals, such as 80.50",
    }),
    choice("Kind", "kind", KINDS),
    idField("Ad id, if it is for one", "ad"),
    field("Day, if it is for one", "day", { type: "date" }),
    field("Reason, for staff only", "reason", { required: true, maxlength: 1024, size: 50 }),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 1024, size: 50 }),
  ];
  return card(
    "New entry",
    form("Enter", fields, async ({ advertiser, direction, amount, kind, ad, day, reason, public_reason }) => {
      const [units, fraction = ""] = amount.split(".");
      const micros = BigInt(units + fraction.padEnd(MICRO_DIGITS, "0"));
      const consequence = [
        `Advertiser ${advertiser} is ${direction === "credit" ? "credited" : "charged"} `,
        money(micros),
        ` ${session().billing.currency} on its next invoice. The entry is recorded under your name, and stays for ever.`,
      ];
      if (!(await confirmed(signal, `Enter the ${direction}`, consequence))) return;
      await write("/v1/credits", {
        credit_id: creditId,
        advertiser_id: advertiser,
        // Fifteen digits are exact in a number.
        amount_micros: Number(direction === "credit" ? micros : -micros),
        kind,
        reason,
        public_reason: public_reason || null,
        ad_id: ad || null,
        service_period: day || null,
      });
      if (!signal.aborted) go(href("/credits", { credit_id: creditId }));
    }),
    note("To send a file of them, use clickledger credits send."),
  );
}

/**
 * @param {string} label
 * @param {string} name
 * @param {string[]} values
 */
function choice(label, name, values) {
  const options = values.map((value) => h("option", { value }, value));
  return h("label", {}, h("span", {}, label), h("select", { name }, options));
}
