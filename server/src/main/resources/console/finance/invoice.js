// @ts-check
import { href, path } from "../lib/address.js";
import { ApiError, download } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { reasonBadge } from "../explain/words.js";
import { amountDue, count, inCurrency, money, signedCount } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { formatMinute, iso, startOfDay } from "../lib/time.js";
import { advertiserLink, campaignLink, dayAddress, invoiceLink, periodLink, revisionLink } from "../ui/links.js";
import { action } from "../ui/forms.js";
import { loaded } from "../ui/loading.js";
import { badge, card, empty, heading, link, note, tiles } from "../ui/parts.js";
import { getPage, growingTable, numberColumn, pagedTable, table } from "../ui/table.js";
import { afterSealCard, loadAfterSeal } from "./after-seal.js";
import { creditsTable } from "./credits.js";

const REFRESH_MS = 5_000;

/** @type {Record<number, string | undefined>} */
const WHY_NONE = {
  404: "There is no invoice: nothing was billed to this advertiser in this period.",
  409: "There is no invoice yet. It is issued when the period is sealed.",
};

/**
 * What goes with a cost that budgets have capped.
 * @param {{ overdelivery_micros?: bigint }} bill
 * @param {"div" | "span"} tag
 */
export function lessOverdelivery({ overdelivery_micros: micros }, tag) {
  return micros !== undefined && h(tag, {}, "Overdelivery ", money(-micros, "+"));
}

/**
 * @param {Column<Api.Invoice>} distinguishing what tells the invoices of one list apart
 * @returns {Column<Api.Invoice>[]}
 */
export function invoiceColumns(distinguishing) {
  return [
    {
      title: "Invoice",
      cell: (invoice) => invoiceLink(invoice.advertiser_id, invoice.period, `No. ${invoice.number}`),
    },
    { title: "Series", cell: (invoice) => invoice.series },
    distinguishing,
    numberColumn("Voided", (invoice) => count(invoice.voided)),
    numberColumn("Billed clicks", (invoice) => count(invoice.clicks)),
    numberColumn(inCurrency("Cost"), (invoice) => [money(invoice.cost_micros), lessOverdelivery(invoice, "div")]),
    numberColumn("Credits and charges", (invoice) => money(-invoice.credits_micros, "+")),
    numberColumn(inCurrency("Due"), (invoice) => amountDue(invoice.amount_due)),
  ];
}

/** @param {Visit} visit */
export function invoicesPage({ values: [advertiser], signal }) {
  return [
    heading("Invoices", {
      trail: [advertiserLink(advertiser, `Advertiser ${advertiser}`)],
      about: "One for each sealed day with a charge or a credit.",
    }),
    card(
      "Newest first",
      pagedTable(
        signal,
        {
          path: path`/v1/advertisers/${advertiser}/invoices`,
          field: "invoices",
          columns: invoiceColumns({ title: "Period", cell: (invoice) => periodLink(invoice.period) }),
          whenEmpty: "No invoices yet. A day is invoiced once it is sealed.",
        },
        REFRESH_MS,
      ),
    ),
  ];
}

/** @param {Visit} visit */
export function invoicePage(visit) {
  const {
    values: [advertiser, period],
    signal,
  } = visit;
  const lines = {
    path: path`/v1/periods/${period}/invoices/${advertiser}`,
    field: "lines",
    columns: lineColumns(visit),
    whenEmpty: "No clicks were billed.",
    hasFullPages: true,
  };

  const actions = h("div", { class: "actions" });
  const printing = action("Download for printing", async () => {
    await download(`${lines.path}/print`, {}, `invoice-${period}-${advertiser}.html`);
  });

  /** @returns {Promise<Api.Invoice | string>} */
  const load = () =>
    getPage(signal, lines).catch(
      (error) => (error instanceof ApiError && WHY_NONE[error.status]) || Promise.reject(error),
    );

  /** @param {Api.Invoice | string} invoice */
  function render(invoice) {
    if (typeof invoice === "string") {
      return [card("No invoice", empty(invoice)), invoice === WHY_NONE[404] && earlierDays(visit)];
    }
    const month = period.slice(0, 7);
    const capped = invoice.overdelivery_micros === undefined ? "" : " less overdelivery";
    fill(
      actions,
      h("a", { class: "button", href: dayAddress(advertiser, period) }, "Dashboard of this day"),
      h(
        "a",
        { class: "button", href: href(path`/advertisers/${advertiser}/statements/${month}`) },
        "Statement of this month",
      ),
      printing,
    );
    return [
      tiles(
        ["Invoice number", String(invoice.number), `Series ${invoice.series}. Sealed, and final`],
        ["Billed clicks", count(invoice.clicks), `After ${count(invoice.voided)} voided`],
        [inCurrency("Cost"), money(invoice.cost_micros), ["Rounding ", money(invoice.rounding_micros, "+")]],
        [
          inCurrency("Amount due"),
          amountDue(invoice.amount_due),
          invoice.amount_due < 0n
            ? "A credit"
            : `Cost${capped}${invoice.credit_count > 0 ? ", credits and charges," : ""} plus rounding`,
        ],
      ),
      summaryCard(signal, invoice),
      invoice.credit_count > 0 &&
        card(
          "Credits and charges",
          creditsTable(signal, advertiser, { period }),
          note("Together they change the bill by ", money(-invoice.credits_micros, "+")),
        ),
      invoice.overdelivery_micros !== undefined && overdeliveryCard(signal, invoice.advertiser_id, lines.path),
      card(
        "Lines",
        growingTable(signal, lines, invoice),
        note("Rounding is carried from invoice to invoice, so it never piles up."),
      ),
      earlierDays(visit),
      afterSealCard(signal, advertiser, period),
    ];
  }

  const trail = [
    advertiserLink(advertiser, `Advertiser ${advertiser}`),
    link(href(path`/advertisers/${advertiser}/invoices`), "Invoices"),
  ];
  return [
    heading(`Invoice for ${period}`, { trail, actions }),
    loaded(signal, load, render, (invoice) => (invoice === WHY_NONE[409] ? REFRESH_MS : null)),
  ];
}

/**
 * @param {AbortSignal} signal
 * @param {string} advertiser
 * @param {string} invoicePath
 */
function overdeliveryCard(signal, advertiser, invoicePath) {
  /** @type {Column<Api.Overdelivery>[]} */
  const columns = [
    { title: "Campaign", cell: (line) => campaignLink(advertiser, line.campaign_id, line.day) },
    { title: "Its day", cell: (line) => line.day },
    numberColumn(inCurrency("Amount"), (line) => money(-line.amount_micros, "+")),
  ];
  return card(
    "Overdelivery",
    note("Cost beyond a campaign's budget is not billed. A plus takes back some of what an earlier invoice left out."),
    pagedTable(signal, { path: invoicePath, field: "overdelivery", columns, whenEmpty: "None.", hasFullPages: true }),
  );
}

/**
 * The sums at the foot of the printed copy. The lines come a page at a time, so the node is asked for those of the day itself.
 * @param {AbortSignal} signal
 * @param {Api.Invoice} invoice
 */
function summaryCard(signal, invoice) {
  /** @type {Column<[string, Content]>[]} */
  const columns = [
    { title: "Part", cell: ([part]) => part },
    numberColumn(inCurrency("Amount"), ([, amount]) => amount),
  ];

  /** @param {Api.AfterSeal | string} after */
  function render(after) {
    if (typeof after === "string") return empty(after);
    const microsPerMinorUnit = 10n ** BigInt(6 - session().billing.currency_digits);
    const ownDay = after.invoiced.cost_micros;
    /** @type {([string, Content] | false)[]} */
    const parts = [
      [`Clicks of ${invoice.period}`, money(ownDay)],
      ["Earlier days", money(invoice.cost_micros - ownDay)],
      invoice.credit_count > 0 && ["Credits and charges", money(-invoice.credits_micros)],
      invoice.overdelivery_micros !== undefined && ["Overdelivery", money(-invoice.overdelivery_micros)],
      ["Rounding", money(invoice.rounding_micros)],
      [invoice.amount_due < 0n ? "Amount credited" : "Amount due", money(invoice.amount_due * microsPerMinorUnit)],
    ];
    return h(
      "div",
      { class: "addition" },
      table(
        columns,
        parts.filter((part) => part !== false),
      ),
    );
  }

  return card(
    "Summary",
    loaded(signal, () => loadAfterSeal(signal, invoice.advertiser_id, invoice.period), render),
  );
}

/**
 * A line is a sum, and changes that cancel have none. The printed invoice lists them by reason, and this by revision.
 * @param {Visit} visit
 */
function earlierDays({ values: [advertiser, period], signal }) {
  /** @type {Column<Api.Entry>[]} */
  const columns = [
    { title: "Ad", cell: (entry) => entry.ad_id },
    { title: "Minute", cell: (entry) => formatMinute(entry.window_start) },
    { title: "Reason", cell: (entry) => reasonBadge(entry.reason) },
    numberColumn("Billed clicks", (entry) => signedCount(entry.clicks_delta)),
    numberColumn(inCurrency("Cost"), (entry) => money(entry.cost_delta_micros, "+")),
    numberColumn("Why", (entry) => revisionLink(entry, `Revision ${entry.revision}`)),
  ];
  const changes = {
    path: path`/v1/advertisers/${advertiser}/ledger`,
    query: { period, to: iso(startOfDay(period)) },
    field: "entries",
    columns,
    whenEmpty: "None.",
  };
  return card(
    "Changes to earlier days",
    note("The lines for earlier days are sums of these. Where an ad's changes to one day cancel, they have no line."),
    pagedTable(signal, changes),
  );
}

/**
 * @param {Visit} visit
 * @returns {Column<Api.Line>[]}
 */
function lineColumns(visit) {
  const [, period] = visit.values;
  return [
    { title: "Ad", cell: (line) => line.ad_id },
    {
      title: "Day of the clicks",
      cell: (line) => [
        `${line.service_period} `,
        line.service_period !== period && badge(line.cost_micros < 0n ? "credit" : "prior period", "warn"),
      ],
    },
    numberColumn("Voided", (line) => count(line.voided)),
    numberColumn("Billed clicks", (line) => count(line.clicks)),
    numberColumn(inCurrency("Cost"), (line) => money(line.cost_micros)),
    numberColumn("Why", (line) =>
      link(href(visit.path + path`/ads/${line.ad_id}/days/${line.service_period}`), "Explain"),
    ),
  ];
}
