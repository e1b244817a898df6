// @ts-check
import { href, path } from "../lib/address.js";
import { getAll } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, counted, inCurrency, money } from "../lib/numbers.js";
import { formatMinute } from "../lib/time.js";
import { periodLink } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, heading, link, muted } from "../ui/parts.js";
import { allRowsButton, numberColumn, table } from "../ui/table.js";

const REFRESH_MS = 5_000;
const RECENT = 45;
const TITLE = "Newest first";

/** @param {Visit} visit */
export function periodsPage(visit) {
  const list = h("div");
  /** @param {{periods: Api.Period[]}} answer */
  function render({ periods }) {
    const shown = periods.toReversed().slice(0, visit.query.rows ? undefined : RECENT);
    const more = allRowsButton(visit, "Show all periods", TITLE, () => void render({ periods }));
    fill(list, card(TITLE, table(columns(), shown), shown.length < periods.length && more));
    return list;
  }
  return [
    heading("Billing periods", {
      about:
        "A period is one day. After its cut it is recounted from the archive and sealed, and then it never changes.",
    }),
    loaded(
      visit.signal,
      () => getAll("/v1/periods", "periods", {}, visit.signal),
      render,
      () => REFRESH_MS,
    ),
  ];
}

/** @param {Api.PeriodState} state */
export function stateBadge(state) {
  return badge(state, /** @type {const} */ ({ open: "plain", closing: "warn", sealed: "good" })[state]);
}

/**
 * What keeps a period from being sealed.
 * @param {Api.Period} period
 */
export function blockers({ state, waiting_for: reasons, cut }) {
  return h(
    "ul",
    { class: "plain-list" },
    (state === "open" ? [`its cut at ${formatMinute(cut)}`] : reasons).map((reason) => h("li", {}, reason)),
  );
}

/** @returns {Column<Api.Period>[]} */
function columns() {
  return [
    { title: "Period", cell: (row) => periodLink(row.period) },
    { title: "State", cell: (row) => stateBadge(row.state) },
    { title: "Cut", cell: (row) => formatMinute(row.cut) },
    { title: "Waiting for", kind: "text", cell: (row) => row.state !== "sealed" && blockers(row) },
    { title: "Findings", cell: ({ recount }) => recount && findings(recount) },
    numberColumn("Billed clicks", ({ recount }) => (recount ? count(recount.clicks) : muted("not sealed"))),
    numberColumn(inCurrency("Billed"), ({ recount, period }) =>
      recount ? money(recount.cost_micros) : link(href(path`/periods/${period}`), "Running total"),
    ),
  ];
}

/** @param {Api.Reconciliation} recount */
function findings({ adjustments, conflicts, unmatched_verdicts: unmatched }) {
  if (adjustments + conflicts + unmatched === 0) return muted("none");
  return [
    adjustments > 0 && badge(counted(adjustments, "adjustment"), "bad"),
    conflicts > 0 && badge(counted(conflicts, "conflict"), "warn"),
    unmatched > 0 && badge(counted(unmatched, "unmatched verdict"), "warn"),
  ];
}
