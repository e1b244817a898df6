// @ts-check
import { changed, go, href, path } from "../lib/address.js";
import { get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { inCurrency, money } from "../lib/numbers.js";
import { isStaff } from "../lib/session.js";
import { formatSecond } from "../lib/time.js";
import { form, idField } from "../ui/forms.js";
import { advertiserLink, campaignLink } from "../ui/links.js";
import { loaded, resting } from "../ui/loading.js";
import { badge, card, given, heading, link, muted, note, tiles } from "../ui/parts.js";
import { PAGE_ROWS, numberColumn, pagedTable, table } from "../ui/table.js";

const REFRESH_MS = 5_000;
/** The largest advertisers' campaigns take the ledger seconds to sum. */
const REST = 5;

/**
 * One page of an advertiser's campaigns, so that a refresh costs the same however far the reader has got.
 * @param {Visit} visit
 */
export function campaignsPage(visit) {
  const [advertiser] = visit.values;
  const { cursor } = visit.query;
  const anyId = { required: true, pattern: "[0-9]{1,19}", title: "A whole number" };
  /** @type {Column<Api.Campaign>[]} */
  const columns = [
    { title: "Campaign", cell: (campaign) => [campaignLink(advertiser, campaign.campaign_id), " ", state(campaign)] },
    { title: "Its day", cell: (campaign) => [campaign.day, h("div", {}, muted(given(campaign.zone)))] },
    numberColumn(inCurrency("Spend today"), (campaign) => money(campaign.cost_micros)),
    numberColumn("Daily limit", (campaign) => usedOf(campaign.cost_micros, campaign.daily_micros)),
    numberColumn("Overdelivery today", (campaign) => money(campaign.overdelivery_micros)),
    numberColumn("Billed in all", (campaign) => money(campaign.lifetime_billed_micros)),
    numberColumn("Lifetime limit", (campaign) => usedOf(campaign.lifetime_billed_micros, campaign.lifetime_micros)),
  ];

  /** @param {Api.Campaigns} page */
  function render(page) {
    return card(
      "Spend against limits",
      receivedBefore(page.watermark),
      table(columns, page.campaigns, "No campaign has a budget."),
      h(
        "nav",
        { class: "actions", "aria-label": "Pages" },
        cursor && link(changed(visit, { cursor: null }), "First page"),
        page.next_cursor && link(changed(visit, { cursor: page.next_cursor }), "Next page"),
      ),
    );
  }
  return [
    heading("Campaigns", {
      trail: [advertiserLink(advertiser, `Advertiser ${advertiser}`)],
      about: "Spend beyond a limit is overdelivery, and is not billed. A lowered limit binds from the next midnight.",
    }),
    polled(visit, path`/v1/advertisers/${advertiser}/campaigns`, { limit: PAGE_ROWS, cursor }, render),
    card(
      "Find a campaign",
      form("Open", [idField("Campaign id", "campaign", anyId)], ({ campaign }) =>
        go(href(visit.path + path`/${campaign}`)),
      ),
    ),
  ];
}

/** @param {Visit} visit */
export function campaignPage(visit) {
  const [advertiser, campaign] = visit.values;
  const base = path`/v1/advertisers/${advertiser}/campaigns/${campaign}`;
  /** @type {Column<Api.CampaignDay>[]} */
  const dayColumns = [
    { title: "Its day", cell: (day) => day.day },
    numberColumn(inCurrency("Spend"), (day) => money(day.cost_micros)),
    numberColumn("Daily limit", (day) => usedOf(day.cost_micros, day.daily_micros)),
    numberColumn("Lifetime limit", (day) => usedOf(day.earlier_micros + day.billed_micros, day.lifetime_micros)),
    numberColumn("Overdelivery", (day) => money(day.overdelivery_micros)),
    numberColumn("Billed", (day) => money(day.billed_micros)),
  ];
  /** @type {Column<Api.CampaignChange>[]} */
  const changeColumns = [
    { title: "Set at", cell: (change) => formatSecond(change.received_at) },
    { title: "Zone", cell: (change) => given(change.zone) },
    numberColumn(inCurrency("Daily limit"), (change) => limit(change.daily_micros)),
    numberColumn("Lifetime limit", (change) => limit(change.lifetime_micros)),
  ];
  if (isStaff()) changeColumns.push({ title: "By", cell: (change) => given(change.author) });

  /** @param {Api.CampaignDays} found */
  function render({ spend, watermark, days }) {
    return [
      receivedBefore(watermark),
      tiles(
        [inCurrency("Spend today"), money(spend.cost_micros), `Its day ends at ${formatSecond(spend.day_ends_at)}`],
        ["Left of the daily limit", limit(spend.daily_left_micros)],
        ["Left of the lifetime limit", limit(spend.lifetime_left_micros)],
      ),
      card(
        "Days",
        note(
          visit.query.from ? `From ${visit.query.from}. ` : "The last 31. ",
          "Each has the highest limits that stood at any time in it.",
        ),
        table(dayColumns, days.toReversed(), "No spend on these days."),
      ),
    ];
  }
  const trail = [
    advertiserLink(advertiser, `Advertiser ${advertiser}`),
    link(href(path`/advertisers/${advertiser}/campaigns`), "Campaigns"),
  ];
  const changes = { path: `${base}/changes`, field: "changes", columns: changeColumns, whenEmpty: "None." };
  return [
    heading(`Campaign ${campaign}`, { trail }),
    polled(visit, `${base}/days`, { from: visit.query.from }, render),
    card("Changes of its limits", pagedTable(visit.signal, changes, REFRESH_MS)),
  ];
}

/**
 * @param {Visit} visit
 * @param {string} apiPath
 * @param {Query} query
 * @param {(data: any) => Content} render
 */
function polled({ signal }, apiPath, query, render) {
  const { load, refreshMs } = resting(() => get(apiPath, query, signal), REFRESH_MS, REST);
  return loaded(signal, load, render, refreshMs);
}

/** @param {string} watermark */
function receivedBefore(watermark) {
  return note(`Includes every click received before ${formatSecond(watermark)}.`);
}

/** @param {Api.Campaign} campaign */
function state(campaign) {
  if (campaign.lifetime_left_micros === 0n) return badge("lifetime limit reached", "warn");
  return campaign.daily_left_micros === 0n && badge("daily limit reached", "warn");
}

/** @param {bigint | null} micros */
function limit(micros) {
  return micros === null ? muted("no limit") : money(micros);
}

/**
 * A limit, above a bar of how much of it is used.
 * @param {bigint} usedMicros
 * @param {bigint | null} limitMicros
 */
function usedOf(usedMicros, limitMicros) {
  if (limitMicros === null) return limit(null);
  const percent = usedMicros >= limitMicros || limitMicros === 0n ? 100 : Number((100n * usedMicros) / limitMicros);
  return [money(limitMicros), h("progress", { max: 100, value: percent, "aria-label": "Share used" })];
}
