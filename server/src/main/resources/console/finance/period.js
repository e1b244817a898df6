// @ts-check
import { go, href, path } from "../lib/address.js";
import { download, get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { may } from "../lib/session.js";
import { formatMinute } from "../lib/time.js";
import { action, form, idField } from "../ui/forms.js";
import { advertiserLink, invoiceAddress } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { card, facts, heading, link, note, tiles } from "../ui/parts.js";
import { pagedTable } from "../ui/table.js";
import { creditsTable } from "./credits.js";
import { conflictsCard, unmatchedCard } from "./findings.js";
import { invoiceColumns } from "./invoice.js";
import { blockers, stateBadge } from "./periods.js";
import { reconciliation } from "./reconciliation.js";
import { runningTotal } from "./running.js";

const REFRESH_MS = 2_000;

/** @param {Visit} visit */
export function periodPage({ values: [name], signal }) {
  const sealed = new AbortController();
  /** @type {HTMLElement | undefined} */
  let running;

  /** @param {Api.Period} period */
  function render(period) {
    const { recount } = period;
    if (!recount) {
      running ??= runningTotal(AbortSignal.any([signal, sealed.signal]), name);
      return [
        stateCard(period),
        may("finance") && link(href("/credits", { period: name }), "Its credits and charges so far"),
        running,
      ];
    }
    sealed.abort();
    return [
      tiles(
        ["Billed clicks", count(recount.clicks)],
        [inCurrency("Billed"), money(recount.cost_micros)],
        ["Conflicts", count(recount.conflicts)],
        ["Unmatched verdicts", count(recount.unmatched_verdicts)],
      ),
      reconciliation(recount),
      stateCard(period),
      sourcesCard(name),
      recount.conflicts > 0 && conflictsCard(name, signal),
      recount.unmatched_verdicts > 0 && unmatchedCard(name, signal),
      period.overdelivery_micros !== undefined &&
        card(
          "Overdelivery",
          note(
            "Cost beyond budgets is in the figures above, and changes the invoices by ",
            money(-period.overdelivery_micros, "+"),
          ),
        ),
      may("finance") && invoicesCard(name, signal),
      may("finance") &&
        Boolean(period.credit_count) &&
        card(
          "Credits and charges",
          note(
            "They are no part of the figures above, and change the invoices by ",
            money(-(period.credits_micros ?? 0n), "+"),
          ),
          creditsTable(signal, undefined, { period: name }),
        ),
    ];
  }
  return [
    heading(`Period ${name}`, { trail: [link(href("/periods"), "Billing periods")] }),
    loaded(
      signal,
      () => get(path`/v1/periods/${name}`, {}, signal),
      render,
      (period) => (period.recount ? null : REFRESH_MS),
    ),
  ];
}

/** @param {Api.Period} period */
function stateCard(period) {
  return card(
    period.state === "sealed" ? "Seal" : "Not sealed yet",
    facts(
      ["State", stateBadge(period.state)],
      ["Waiting for", period.state !== "sealed" && blockers(period)],
      ["Covers", `${formatMinute(period.start)} to ${formatMinute(period.end)}`],
      ["Cut", formatMinute(period.cut)],
      ["Hash", period.seal_hash && h("code", {}, period.seal_hash)],
      ["Previous hash", period.previous_seal_hash && h("code", {}, period.previous_seal_hash)],
    ),
  );
}

/** @param {string} period */
function sourcesCard(period) {
  return card(
    "Publishers",
    note("The gross, voided and net figures of each source, by service day. They add up to the seal."),
    action("sources.csv", async () => {
      await download(path`/v1/periods/${period}/sources.csv`, {}, `${period}-sources.csv`);
    }),
  );
}

/**
 * @param {string} period
 * @param {AbortSignal} signal
 */
function invoicesCard(period, signal) {
  const find = form("Find invoice", idField("Advertiser id", "advertiser", { required: true }), ({ advertiser }) =>
    go(invoiceAddress(advertiser, period)),
  );
  const exports = ["invoices.csv", "invoices.ndjson", "lines.csv", "lines.ndjson", "credits.csv", "journal.csv"].map(
    (file) =>
      action(file, async () => {
        await download(path`/v1/periods/${period}/${file}`, {}, `${period}-${file}`);
      }),
  );
  const month = period.slice(0, 7);
  const statements = action(`Statements of ${month}`, async () => {
    await download(path`/v1/months/${month}/statements.csv`, {}, `${month}-statements.csv`);
  });
  return card(
    "Invoices",
    h(
      "div",
      { class: "toolbar" },
      find,
      h("div", { class: "actions exports", role: "group", "aria-label": "Export" }, exports, statements),
    ),
    pagedTable(signal, {
      path: path`/v1/periods/${period}/invoices`,
      field: "invoices",
      columns: invoiceColumns({ title: "Advertiser", cell: (invoice) => advertiserLink(invoice.advertiser_id) }),
      whenEmpty: "Nothing was billed to this period.",
    }),
  );
}
