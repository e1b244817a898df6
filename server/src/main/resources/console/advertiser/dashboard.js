// @ts-check
import { changed, href, path } from "../lib/address.js";
import { ApiError, download, get, getAll } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, inCurrency, money, percent, sum } from "../lib/numbers.js";
import { may, session } from "../lib/session.js";
import { MINUTE_MS, formatDay, formatDuration, formatMinute, formatWatermark, iso } from "../lib/time.js";
import { drawAfterSeal, loadAfterSeal } from "../finance/after-seal.js";
import { describe } from "../ui/errors.js";
import { action } from "../ui/forms.js";
import { windowAddress } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, heading, link, muted, note, notice, sideBySide, tiles } from "../ui/parts.js";
import { allRowsButton, table, totalsColumns } from "../ui/table.js";
import { Chart, slotBadges, slotName } from "./chart.js";
import { controls } from "./controls.js";
import { dayOf, presetOf, rangeOf, slotsOf, stepsOf } from "./range.js";
import { loadRevisions, revisionsCard } from "./revised.js";

/** @import { Range, Slot } from "./range.js" */
/** @import { Revisions } from "./revised.js" */
/** @typedef {{range: Range, nowMs: number, counts: Api.Counts, top: Api.Ads | null, revisions: Revisions | null, after: Api.AfterSeal | string | null}} Figures */

const REFRESH_MS = { minute: 2_000, hour: 10_000, day: 30_000, month: 30_000 };
/** Between refreshes the page asks only for the status, to learn soon that it can have none. */
const STATUS_MS = 2_000;
const FEW_ROWS = 10;
const MANY_ADS = 500;
/** The watermark normally trails the clock by a second or two. */
const BEHIND_MS = 15_000;
/** The node knows the changes after a seal only as they are now. */
const SEALED_BY_NOW =
  "This day is sealed by now. Choose “Show the latest” for what was billed, and what changed since.";

/** @param {Visit} visit */
export function dashboardPage(visit) {
  const [advertiser] = visit.values;
  const { ad, as_of: asOf } = visit.query;
  const step = stepsOf(visit.query).chosen;
  const summary = h("div", { class: "stack" });
  const details = h("div", { class: "stack" });
  const chart = new Chart(step, (slot) => closerAddress(visit, slot, step), visit.signal);
  const chartCard = card(`By ${step}`, chart.element);
  const afterSeal = h("div", { hidden: true });
  const body = h("div", { class: "stack" }, summary, afterSeal, chartCard, details);

  /** @type {Figures | undefined} */
  let shown;
  /** @type {Figures | undefined} */
  let latest;
  let dueMs = 0;

  /** @returns {Promise<Figures>} */
  async function load() {
    /** @type {Api.Status} */
    const status = await get("/v1/status", {}, visit.signal);
    if (!latest || !status.now || !status.watermark || performance.now() >= dueMs) {
      latest = undefined;
      // The present is the cluster's, which may be a manual clock, and never the browser's.
      const now = asOf || status.now;
      if (!now) throw new ApiError(503, "The cluster's time is not known at the moment.");
      const { rows } = visit.query;
      const figures = await loadFigures(visit, Date.parse(now), status.next_seal?.period ?? "", shown);
      if (rows !== visit.query.rows) return load();
      latest = figures;
      dueMs = performance.now() + REFRESH_MS[step] - STATUS_MS / 2;
    }
    return latest;
  }

  async function loadAgain() {
    latest = undefined;
    render(await load());
  }

  /** @param {Figures} figures */
  function render(figures) {
    shown = figures;
    const slots = slotsOf(figures.range, figures.counts);
    const steps = stepsCard(visit, slots, step, loadAgain);
    fill(summary, freshness(visit, figures), totalTiles(figures));
    afterSeal.hidden = !figures.after;
    fill(afterSeal, figures.after && drawAfterSeal(advertiser, formatDay(figures.range.fromMs), figures.after));
    chartCard.hidden = slots.length === 1;
    chart.show(slots, Date.parse(figures.counts.watermark));
    fill(
      details,
      figures.top ? sideBySide(topAdsCard(visit, figures.top, figures, loadAgain), steps) : steps,
      figures.revisions && revisionsCard(visit, figures.revisions),
    );
    return body;
  }

  const showsInvoices = may("finance") && !ad;
  return [
    heading(ad ? `Ad ${ad}` : `Advertiser ${advertiser}`, {
      trail: ad ? [link(changed(visit, { ad: null }), `All ads of advertiser ${advertiser}`)] : undefined,
      actions: [
        showsInvoices &&
          h("a", { class: "button", href: href(path`/advertisers/${advertiser}/campaigns`) }, "Campaigns"),
        showsInvoices && h("a", { class: "button", href: href(path`/advertisers/${advertiser}/invoices`) }, "Invoices"),
        !ad && action("Ads as CSV", () => downloadCsv(visit, shown, "ads", path`/v1/advertisers/${advertiser}/ads`)),
        !ad &&
          step !== "minute" &&
          action(`Ads by ${step} as CSV`, () =>
            downloadCsv(visit, shown, `ads-by-${step}`, path`/v1/advertisers/${advertiser}/ads`, { step }),
          ),
        action("Counts as CSV", () => downloadCsv(visit, shown, `counts-by-${step}`, countsPath(visit), { step })),
      ],
    }),
    controls(visit),
    loaded(visit.signal, load, render, () => (asOf ? null : STATUS_MS)),
  ];
}

/** @param {Visit} visit */
function countsPath({ values: [advertiser], query: { ad } }) {
  return ad ? path`/v1/advertisers/${advertiser}/ads/${ad}/counts` : path`/v1/advertisers/${advertiser}/counts`;
}

/**
 * @param {Visit} visit
 * @param {number} nowMs
 * @param {string} firstUnsealed a day
 * @param {Figures | undefined} before
 * @returns {Promise<Figures>}
 */
async function loadFigures(visit, nowMs, firstUnsealed, before) {
  const {
    values: [advertiser],
    query,
    signal,
  } = visit;
  const range = rangeOf(query, nowMs);
  const ends = { from: iso(range.fromMs), to: iso(range.toMs) };
  /** @type {Api.Counts} */
  const counts = await getAll(countsPath(visit), "windows", { ...ends, step: range.step, as_of: query.as_of }, signal);
  // Read with the totals, so that the two change together. They are shown even if this fails.
  const day = dayOf(range);
  const isSealed = day && day >= session().billing.first_period && day < firstUnsealed;
  const loadAfter = () => loadAfterSeal(signal, advertiser, day ?? "", query.ad).catch(describe);
  const after = isSealed ? (query.as_of ? SEALED_BY_NOW : await loadAfter()) : null;
  // At the same watermark, so that the ads add up to the totals above them.
  const topQuery = { ...ends, as_of: counts.watermark, limit: query.rows ? MANY_ADS : FEW_ROWS };
  const top = query.ad ? null : await get(path`/v1/advertisers/${advertiser}/ads`, topQuery, signal);
  const revised =
    range.step === "minute" &&
    range.toMs - range.fromMs === MINUTE_MS &&
    counts.windows.find((minute) => minute.revised);
  const revisions = top && revised ? await loadRevisions(visit, revised, before?.revisions) : null;
  return { range, nowMs, counts, top, revisions, after };
}

/**
 * Saves the range that is shown, at the watermark that is shown.
 * @param {Visit} visit
 * @param {Figures | undefined} shown
 * @param {string} what begins the file's name
 * @param {string} jsonPath
 * @param {Query} [more] what only this list takes
 */
async function downloadCsv({ values: [advertiser], query }, shown, what, jsonPath, more) {
  if (!shown) throw new Error("The figures have not been loaded yet.");
  const { range, counts } = shown;
  const name = [what, advertiser, query.ad, formatDay(range.fromMs)].filter(Boolean).join("-");
  const asked = { from: iso(range.fromMs), to: iso(range.toMs), as_of: counts.watermark, ...more };
  const file = await download(`${jsonPath}.csv`, asked, `${name}.csv`);
  // While a click shard is away the figures move on under one watermark, and only the last of them can be read.
  const [saved, seen] = [totalsOfCsv(await file.text()), sum(counts.windows)];
  const isSame = saved.clicks === seen.clicks && saved.voided === seen.voided && saved.cost_micros === seen.cost_micros;
  return isSame
    ? null
    : notice("warn", "The file has later figures than were shown: more came in while the watermark stood still.");
}

/** @param {string} csv of counts or ads, which quotes no figure */
function totalsOfCsv(csv) {
  const [names, ...rows] = csv
    .trim()
    .split("\r\n")
    .map((line) => line.split(","));
  return sum(
    rows
      .map((row) => row.slice(names.indexOf("voided")))
      .map(([voided, clicks, cost]) => ({
        clicks: Number(clicks),
        voided: Number(voided),
        cost_micros: BigInt(cost),
      })),
  );
}

/**
 * A month opens into its days, a day into its hours, an hour into its minutes, and a minute into its ads or, for one ad, its revisions.
 * @param {Visit} visit
 * @param {Slot} slot
 * @param {Api.Step} step
 */
function closerAddress(visit, slot, step) {
  const { ad } = visit.query;
  if (ad && step === "minute") return windowAddress(visit.values[0], ad, slot.startMs, visit.query);
  return changed(visit, {
    from: iso(slot.startMs),
    to: iso(slot.endMs),
    range: null,
    step: { month: "day", day: "hour", hour: "minute", minute: "minute" }[step],
  });
}

/**
 * @param {Visit} visit
 * @param {Figures} figures
 */
function freshness(visit, { range, nowMs, counts }) {
  const watermark = h("strong", {}, `${formatWatermark(counts.watermark)} ${session().billing.zone}`);
  const shown = presetOf(visit.query)
    ? `From ${formatMinute(range.fromMs)}. `
    : `${formatMinute(range.fromMs)} to ${formatMinute(range.toMs)}. `;
  if (visit.query.as_of) {
    return notice(
      "warn",
      shown,
      "These are the figures as they stood at ",
      watermark,
      ". ",
      link(changed(visit, { as_of: null }), "Show the latest"),
    );
  }
  const lagMs = nowMs - Date.parse(counts.watermark);
  const state = lagMs > BEHIND_MS ? badge(`${formatDuration(lagMs)} behind`, "warn") : badge("live", "good");
  return h(
    "p",
    { class: "freshness" },
    state,
    muted([
      shown,
      "Includes every click received before the watermark, ",
      watermark,
      `. Refreshed every ${REFRESH_MS[range.step] / 1000} s.`,
    ]),
  );
}

/** @param {Figures} figures */
function totalTiles({ range, counts }) {
  const { clicks, voided, cost_micros } = sum(counts.windows);
  const isUnknown = counts.windows.length === 0 && range.fromMs >= Date.parse(counts.watermark);
  const ifKnown = (/** @type {Content} */ figure) => (isUnknown ? muted("not known yet") : figure);
  return tiles(
    ["Gross clicks", ifKnown(count(clicks + voided)), "Each click once, without retries"],
    ["Voided", ifKnown(count(voided)), `${percent(voided, clicks + voided)} of gross, not charged`],
    ["Billable clicks", ifKnown(count(clicks)), "Gross less voided"],
    [inCurrency("Spend"), ifKnown(money(cost_micros)), "For the billable clicks"],
  );
}

/**
 * @param {Visit} visit
 * @param {Api.Ads} top
 * @param {Figures} figures
 * @param {() => Promise<void>} loadAgain
 */
function topAdsCard(visit, top, { range, revisions }, loadAgain) {
  const revised = new Set(revisions?.entries.map((entry) => entry.ad_id));
  /** @type {Column<Api.Ad>} */
  const name = {
    title: "Ad",
    cell: (ad) => [
      link(changed(visit, { ad: ad.ad_id }), ad.ad_id),
      revised.has(ad.ad_id) && [" ", badge("revised", "warn")],
    ],
  };
  const whenEmpty =
    range.fromMs < Date.parse(top.watermark) ? "No ad has had a click in this range." : "Not known yet.";
  return card(
    "Top ads",
    table([name, ...totalsColumns()], top.ads, whenEmpty),
    top.next_cursor &&
      (top.ads.length > FEW_ROWS
        ? note(`These are the ${MANY_ADS} with the highest spend.`)
        : allRowsButton(visit, "Show more ads", "Top ads", loadAgain)),
  );
}

/**
 * @param {Visit} visit
 * @param {Slot[]} slots
 * @param {Api.Step} step
 * @param {() => Promise<void>} loadAgain
 */
function stepsCard(visit, slots, step, loadAgain) {
  const all = slots
    .flatMap((slot) =>
      slot.totals && (slot.revised || slot.totals.clicks + slot.totals.voided > 0) ? [{ ...slot.totals, slot }] : [],
    )
    .reverse();
  const rows = visit.query.rows ? all : all.slice(0, FEW_ROWS);
  /** @type {Column<(typeof all)[number]>} */
  const name = {
    title: "Start",
    cell: ({ slot }) => [link(closerAddress(visit, slot, step), slotName(slot, step)), slotBadges(slot)],
  };
  const whenEmpty = slots[0].totals ? "No clicks in this range." : "Not known yet.";
  return card(
    `Latest ${step}s`,
    table([name, ...totalsColumns()], rows, whenEmpty),
    rows.length < all.length && allRowsButton(visit, `Show all ${step}s`, `Latest ${step}s`, loadAgain),
  );
}
