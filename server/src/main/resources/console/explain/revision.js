// @ts-check
import { path } from "../lib/address.js";
import { download } from "../lib/api.js";
import { count, inCurrency, money, signedCount } from "../lib/numbers.js";
import { formatInstant, formatMinute, formatSecond } from "../lib/time.js";
import { action } from "../ui/forms.js";
import { adLink, advertiserLink, clickLink, invoiceLink, windowAddress } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, facts, given, heading, link, note, notice, sideBySide } from "../ui/parts.js";
import { getPage, growingTable, numberColumn, table } from "../ui/table.js";
import { reasonBadge, verdictWords } from "./words.js";

/**
 * The clicks and verdicts that caused one revision.
 * @param {Visit} visit
 */
export function revisionPage({ values: [advertiser, entryId], query, signal }) {
  const causes = {
    path: path`/v1/advertisers/${advertiser}/ledger/${entryId}`,
    field: "causes",
    columns: causeColumns(),
    whenEmpty: "No single click caused this revision.",
  };

  /** @param {Api.Revision} revision */
  function render(revision) {
    const withVerdicts = revision.entry.reason === "fraud" || revision.entry.reason === "reinstated";
    const columns = causes.columns.filter((column) => withVerdicts || column.title !== "Verdict");
    return [
      revision.evidence && notice("warn", "The recount corrected this minute: ", given(revision.evidence)),
      sideBySide(entryCard(revision.entry, query), saltsCard(revision)),
      card("Clicks and verdicts", growingTable(signal, { ...causes, columns }, revision)),
    ];
  }

  return [
    heading("What caused this revision", {
      trail: [advertiserLink(advertiser, `Advertiser ${advertiser}`, query)],
      about: "Read from the archive of raw clicks and verdicts.",
      actions: action("Download CSV", async () => {
        await download(`${causes.path}/causes.csv`, {}, `causes-${entryId}.csv`);
      }),
    }),
    loaded(signal, () => getPage(signal, causes), render),
  ];
}

/**
 * @param {Api.Entry} entry
 * @param {Query} view
 */
function entryCard(entry, view) {
  const { advertiser_id: advertiser, ad_id: ad } = entry;
  return card(
    `Revision ${entry.revision}`,
    facts(
      ["Ad", adLink(advertiser, ad, ad, view)],
      ["Minute", link(windowAddress(advertiser, ad, entry.window_start, view), formatMinute(entry.window_start))],
      ["Reason", reasonBadge(entry.reason)],
      ["Billable clicks", `${signedCount(entry.clicks_delta)}, making ${count(entry.clicks)}`],
      [inCurrency("Spend"), [money(entry.cost_delta_micros, "+"), ", making ", money(entry.cost_micros)]],
      ["Recorded", formatSecond(entry.recorded_at)],
      ["Billed to", invoiceLink(advertiser, entry.billing_period)],
    ),
  );
}

/** @param {Api.Revision} revision */
function saltsCard({ salts, complete, entry }) {
  /** @type {Column<Api.SaltPart>[]} */
  const columns = [
    { title: "Salt", cell: (part) => part.salt },
    numberColumn("Changes", (part) => count(part.changes)),
    numberColumn("Voided", (part) => signedCount(part.voided)),
    numberColumn("Billable", (part) => signedCount(part.clicks)),
    numberColumn(inCurrency("Spend"), (part) => money(part.cost_micros, "+")),
  ];
  const verdict = complete ? badge("adds up to the revision", "good") : badge("does not add up to the revision", "bad");
  return card(
    "Partial counts",
    table(columns, salts),
    note(entry.reason !== "recount" && verdict, " An ad's clicks are counted in parts, called salts, and then added."),
  );
}

/** @returns {Column<Api.Cause>[]} */
function causeColumns() {
  return [
    { title: "Click", cell: (cause) => clickLink(cause.click_id, cause.event_time) },
    { title: "Change", cell: (cause) => reasonBadge(cause.change) },
    { title: "Clicked", cell: (cause) => formatInstant(cause.event_time).slice(11) },
    { title: "Took effect", cell: (cause) => formatSecond(cause.at) },
    { title: "Salt", cell: (cause) => cause.salt },
    { title: "Source", kind: "text", cell: (cause) => given(cause.source) },
    { title: "Verdict", kind: "text", cell: (cause) => verdictWords(cause.verdict) },
    numberColumn(inCurrency("Cost"), (cause) => money(cause.cost_micros)),
  ];
}
