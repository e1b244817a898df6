// @ts-check
import { h } from "../lib/dom.js";
import { count, counted, inCurrency, money, signedCount } from "../lib/numbers.js";
import { badge, card, note, sideBySide } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";

/** @typedef {{label: string, clicks: number, micros?: bigint}} Term */

/**
 * A seal's two sums. They are added up again here, so "adds up" is a check and not a caption.
 * @param {Api.Reconciliation} recount
 */
export function reconciliation(recount) {
  const billed = { clicks: recount.clicks, micros: recount.cost_micros };
  const attempts = [
    { label: "Attempts", clicks: recount.attempts },
    { label: "Invalid: too old or in the future", clicks: -recount.invalid },
    { label: "Duplicates", clicks: -recount.duplicates },
    { label: "Voided", clicks: -recount.voided },
    { label: "Prior-period lines", clicks: recount.prior_period_clicks },
  ];
  const paths = [
    { label: "Fast path", clicks: recount.fast_path_clicks, micros: recount.fast_path_cost_micros },
    {
      label: `Adjustments (${count(recount.adjustments)})`,
      clicks: recount.adjusted_clicks,
      micros: recount.adjusted_cost_micros,
    },
  ];
  return sideBySide(
    card(
      "From attempts to billed clicks",
      addition(attempts, { label: "Billed", clicks: billed.clicks }),
      note(
        "Prior-period lines come to ",
        money(recount.prior_period_cost_micros, "+"),
        `. Among the duplicates: ${counted(recount.conflicts, "conflict")}.`,
      ),
      recount.too_old != null &&
        note(
          `Too old: ${counted(recount.too_old, "attempt")} worth `,
          money(recount.too_old_cost_micros ?? 0n),
          ". A backfill can bill clicks that are up to 14 days old.",
        ),
    ),
    card(
      "Fast path against recount",
      addition(paths, { label: "Recount", ...billed }),
      note(
        "The recount reads the archive and shares no counting code with the live figures. Where they differ, the ledger is adjusted to the recount.",
      ),
    ),
  );
}

/**
 * @param {Term[]} terms
 * @param {Term} total
 */
function addition(terms, total) {
  const clicks = terms.reduce((sum, term) => sum + term.clicks, 0);
  const micros = terms.reduce((sum, term) => sum + (term.micros ?? 0n), 0n);
  const verdict =
    clicks === total.clicks && micros === (total.micros ?? 0n)
      ? badge("adds up", "good")
      : badge("does not add up", "bad");
  const isChange = (/** @type {Term} */ term) => term !== terms[0] && term !== total;
  /** @type {Column<Term>[]} */
  const columns = [
    { title: "Item", cell: (term) => [term.label, term === total && verdict] },
    numberColumn("Clicks", (term) => (isChange(term) ? signedCount : count)(term.clicks)),
  ];
  if (total.micros !== undefined) {
    columns.push(numberColumn(inCurrency("Cost"), (term) => money(term.micros ?? 0n, isChange(term) ? "+" : "")));
  }
  return h("div", { class: "addition" }, table(columns, [...terms, total]));
}
