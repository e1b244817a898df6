// @ts-check
// Why a sealed day's dashboard differs from its invoice. Both pages show it.
import { path } from "../lib/address.js";
import { get } from "../lib/api.js";
import { reasonBadge } from "../explain/words.js";
import { count, inCurrency, money, signedCount } from "../lib/numbers.js";
import { may } from "../lib/session.js";
import { invoiceLink, periodLink } from "../ui/links.js";
import { loaded, wordsOn } from "../ui/loading.js";
import { badge, card, empty, muted, note } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";

const REFRESH_MS = 5_000;
const TITLE = "After the seal";

/**
 * @param {AbortSignal} signal
 * @param {string} advertiser
 * @param {string} day a sealed one
 */
export function afterSealCard(signal, advertiser, day) {
  return loaded(
    signal,
    () => loadAfterSeal(signal, advertiser, day),
    (after) => drawAfterSeal(advertiser, day, after),
    () => REFRESH_MS,
  );
}

/**
 * @param {AbortSignal} signal
 * @param {string} advertiser
 * @param {string} day a sealed one
 * @param {string} [ad]
 */
export function loadAfterSeal(signal, advertiser, day, ad) {
  const changes = path`/v1/advertisers/${advertiser}/periods/${day}/changes`;
  return wordsOn(409, get(changes, { ad_id: ad }, signal).then(withoutWatermark));
}

/**
 * @param {string} advertiser
 * @param {string} day
 * @param {Api.AfterSeal | string} after or why it is not known
 */
export function drawAfterSeal(advertiser, day, after) {
  /** @type {Column<Api.BilledLater>[]} */
  const billing = [{ title: "Billed to", cell: (change) => periodLink(change.billing_period) }];
  if (may("finance", "advertiser"))
    billing.push({ title: "Invoice", cell: (change) => invoiceWords(advertiser, change) });

  if (typeof after === "string") return card(TITLE, empty(after));
  const invoice = after.invoice && [" on ", invoiceLink(advertiser, day, `invoice No. ${after.invoice.number}`)];
  return card(
    TITLE,
    note(
      `The clicks of ${day} were billed`,
      invoice,
      " as ",
      figures(after.invoiced),
      ".",
      after.changes.length > 0 && [" With these changes they are now ", figures(after.now), "."],
    ),
    table([...changeColumns(), ...billing], after.changes, "No click of this day has changed since."),
    after.credits.length > 0 && table([...creditColumns(), ...billing], after.credits),
    after.overdelivery.length > 0 && table([...overdeliveryColumns(), ...billing], after.overdelivery),
  );
}

/** @param {Api.Totals} totals */
function figures({ clicks, cost_micros }) {
  return [`${count(clicks)} billable for `, money(cost_micros)];
}

/**
 * @param {string} advertiser
 * @param {Api.BilledLater} change
 */
function invoiceWords(advertiser, { invoice, sealed, billing_period: period }) {
  if (invoice) return invoiceLink(advertiser, period, `No. ${invoice.number}`);
  return sealed ? invoiceLink(advertiser, period, "None, since the changes cancel") : muted("not sealed yet");
}

/** @returns {Column<Api.AfterSeal["changes"][number]>[]} */
function changeColumns() {
  return [
    { title: "Change", cell: (change) => reasonBadge(change.reason) },
    numberColumn("Billed clicks", (change) => signedCount(change.clicks_delta)),
    numberColumn(inCurrency("Cost"), (change) => money(change.cost_delta_micros, "+")),
  ];
}

/** @returns {Column<Api.AfterSeal["credits"][number]>[]} */
function creditColumns() {
  return [
    { title: "Credits and charges for this day", cell: (credits) => badge(credits.kind) },
    numberColumn("Entries", (credits) => count(credits.credit_count)),
    numberColumn(inCurrency("Change to the bill"), (credits) => money(-credits.credits_micros, "+")),
  ];
}

/** @returns {Column<Api.AfterSeal["overdelivery"][number]>[]} */
function overdeliveryColumns() {
  return [
    { title: "Budgets for this day", cell: () => badge("overdelivery") },
    numberColumn(inCurrency("Change to the bill"), (sum) => money(-sum.overdelivery_micros, "+")),
  ];
}

/**
 * It moves all the time, and the card is to be drawn again only when its figures do.
 * @param {Api.AfterSeal} after
 */
function withoutWatermark(after) {
  return { ...after, watermark: "" };
}
