// @ts-check
import { ApiError, get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, percent } from "../lib/numbers.js";
import { formatDuration, formatSecond } from "../lib/time.js";
import { adLink, advertiserLink } from "../ui/links.js";
import { loaded } from "../ui/loading.js";
import { badge, card, heading, muted, note, sideBySide, tiles } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";
import { Rates } from "./rates.js";

const REFRESH_MS = 2_000;

/** @type {Record<string, string | undefined>} */
const WHEN_WELL = {
  accepting: "Every shard takes clicks.",
  replicated: "Every shard has all its replicas.",
  fresh: "The counts are up to date.",
  sealing: "No seal is overdue.",
  backup: "No snapshot is overdue.",
};

/** @param {Visit} visit */
export function clusterPage({ signal }) {
  /** @type {Api.Health | undefined} */
  let before;

  /** @param {[Api.Health, Api.Status]} answers */
  function render([health, status]) {
    const rates = new Rates(before, health);
    before = health;
    return [
      h("div", { class: "checks" }, health.checks.map(checkCard)),
      health.bad_links.length > 0 && badLinksCard(health.bad_links),
      health.mends.length > 0 && mendsCard(health.mends),
      rateTiles(rates, status),
      sideBySide(nodesCard(rates, status), hotAdsCard(health.hot_ads)),
      clickShardsCard(rates, status),
      ledgerShardsCard(rates, status),
      note(`As node ${health.node} sees cluster ${status.cluster_id}. A dash is a figure that is not known.`),
    ];
  }

  const load = () =>
    Promise.all([get("/v1/health", {}, signal), get("/v1/status", {}, signal)]).catch((error) => {
      if (!before || !(error instanceof ApiError) || error.status !== 0) throw error;
      throw new ApiError(0, `${error.message} The last answer came from node ${before.node}, which may be down.`);
    });
  return [heading("Cluster"), loaded(signal, load, render, () => REFRESH_MS)];
}

/**
 * @template Value
 * @param {Value | null | undefined} value
 * @param {(value: Value) => Content} format
 */
function ifKnown(value, format) {
  return value == null ? muted("–") : format(value);
}

/** @param {number | null} rate */
function perSecond(rate) {
  return ifKnown(rate, (known) => (known > 0 && known < 10 ? known.toFixed(1) : count(Math.round(known))));
}

/** @param {number} size */
function bytes(size) {
  const power = Math.floor(Math.log2(Math.max(size, 1)) / 10);
  return `${(size / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/** @param {Api.Health["checks"][number]} check */
function checkCard({ name, ok, problems }) {
  return h(
    "section",
    { class: "card", "aria-label": name },
    h("h2", {}, name, ok ? badge("yes", "good") : badge("no", "bad")),
    ok
      ? note(WHEN_WELL[name])
      : h(
          "ul",
          { class: "plain-list note" },
          problems.map((problem) => h("li", {}, problem)),
        ),
  );
}

/**
 * @param {Rates} rates
 * @param {Api.Status} status
 */
function rateTiles(rates, { now, watermark, manual_clock: isManual }) {
  const lagMs = now && watermark ? Date.parse(now) - Date.parse(watermark) : null;
  return tiles(
    [
      "Attempts a second",
      perSecond(rates.ofAllClickShards((shard) => shard.attempts)),
      [perSecond(rates.ofAllClickShards((shard) => shard.clicks)), " are new clicks"],
    ],
    ["Verdicts a second", perSecond(rates.ofAllClickShards((shard) => shard.verdicts)), "Voids and retractions"],
    [
      "Refused a second",
      perSecond(rates.ofAllClickShards((shard) => shard.refused_items)),
      "Items that a shard turned away",
    ],
    [
      "Watermark lag",
      ifKnown(lagMs, formatDuration),
      [watermark && `At ${formatSecond(watermark)}`, isManual && " (manual clock)"],
    ],
  );
}

/**
 * @param {Rates} rates
 * @param {Api.Status} status
 */
function nodesCard(rates, status) {
  /** @type {Column<Api.NodeHealth>[]} */
  const columns = [
    {
      title: "Node",
      cell: (node) => [
        String(node.id),
        h("div", { class: "muted note" }, [node.url, node.zone].filter(Boolean).join(" · ")),
      ],
    },
    {
      title: "State",
      cell: (node) => [
        h(
          "span",
          { class: "node-state" },
          badge(node.state, /** @type {const} */ ({ ready: "good", catching_up: "warn", down: "bad" })[node.state]),
        ),
        node.disk_low && badge("disk low", "bad"),
        node.clock_agrees === false && badge("clock off", "bad"),
        node.avoided && badge(node.avoided.kind, "warn"),
        node.avoided && h("div", { class: "muted note" }, `Avoided, because ${node.avoided.detail}.`),
      ],
    },
    numberColumn("Leads", (node) => count(status.shards.filter((shard) => shard.leader === node.id).length)),
    numberColumn("Refusals/s", (node) =>
      perSecond(rates.of((health) => health.nodes.find((other) => other.id === node.id)?.refused_requests)),
    ),
    numberColumn("Free disk", (node) => ifKnown(node.disk_free_bytes, bytes)),
  ];
  const control = status.shards.find((shard) => shard.shard.startsWith("control"));
  return card(
    "Nodes",
    table(columns, rates.after.nodes),
    control && note("The control shard is on the nodes ", replicas(status, control.shard)),
  );
}

/** @param {Api.Mend[]} mends */
function mendsCard(mends) {
  /** @type {Column<Api.Mend>[]} */
  const columns = [
    { title: "Shard", cell: (mend) => mend.shard },
    { title: "Node", cell: (mend) => String(mend.node) },
    { title: "Kind", cell: (mend) => badge(mend.kind, "warn") },
    numberColumn("Times", (mend) => count(mend.count)),
    { title: "Last at", cell: (mend) => formatSecond(mend.last_at) },
    { title: "What was wrong then", kind: "text", cell: (mend) => mend.last_detail },
  ];
  return card("Mended in the last week", table(columns, mends));
}

/** @param {Api.BadLink[]} links */
function badLinksCard(links) {
  /** @type {Column<Api.BadLink>[]} */
  const columns = [
    { title: "From node", cell: (link) => String(link.from) },
    { title: "To node", cell: (link) => String(link.to) },
    { title: "The link is", cell: (link) => badge(link.cause === "silent" ? "cut" : "lossy or too thin", "warn") },
    { title: "Traffic goes through node", cell: (link) => String(link.via) },
  ];
  return card("Bad links", table(columns, links));
}

/** @param {Api.HotAd[]} ads */
function hotAdsCard(ads) {
  /** @type {Column<Api.HotAd>[]} */
  const columns = [
    { title: "Advertiser", cell: (ad) => advertiserLink(ad.advertiser_id) },
    { title: "Ad", cell: (ad) => adLink(ad.advertiser_id, ad.ad_id) },
    {
      title: "Salts, and the ad's share of each",
      kind: "text",
      cell: (ad) => ad.salts.map((salt) => badge(`${salt.shard} · ${percent(salt.share, 1)}`)),
    },
    numberColumn("Of all clicks", (ad) => percent(ad.share, 1)),
  ];
  return card("Hot ads", table(columns, ads, "No ad is hot at the moment."));
}

/**
 * @param {Api.Status} status
 * @param {string} name
 */
function replicas(status, name) {
  const shard = status.shards.find((other) => other.shard === name);
  return (
    shard && [
      shard.voters.map((node) => {
        if (node === shard.leader) return badge(`${node} leads`, "good");
        if (!shard.serving.includes(node)) return badge(`${node} out`, "bad");
        if (shard.warming.includes(node)) return badge(`${node} warms`);
        return badge(shard.computing.includes(node) ? String(node) : `${node} stores`);
      }),
      shard.leader === null && badge("no leader", "bad"),
    ]
  );
}

/**
 * @param {Rates} rates
 * @param {Api.Status} status
 */
function clickShardsCard(rates, status) {
  /**
   * @param {string} title
   * @param {(figures: Api.ClickFigures) => number} counter
   * @returns {Column<Api.ShardHealth<Api.ClickFigures>>}
   */
  const rate = (title, counter) =>
    numberColumn(`${title}/s`, ({ shard }) => perSecond(rates.ofClickShard(shard, counter)));
  /** @type {Column<Api.ShardHealth<Api.ClickFigures>>[]} */
  const columns = [
    { title: "Shard", cell: ({ shard, figures }) => [`${shard} `, figures?.refusing && badge("refusing", "bad")] },
    { title: "Nodes", cell: ({ shard }) => replicas(status, shard) },
    rate("Attempts", (figures) => figures.attempts),
    rate("Duplicates", (figures) => figures.duplicates),
    rate("Invalid", (figures) => figures.invalid),
    rate("Late", (figures) => figures.late),
    rate("Salted", (figures) => figures.salted),
    rate("Verdicts", (figures) => figures.verdicts),
    rate("Refused", (figures) => figures.refused_items),
    numberColumn("Outbox", ({ figures }) => ifKnown(figures?.outbox_bytes, bytes)),
    numberColumn("Unarchived segments", ({ figures }) => ifKnown(figures?.unarchived_segments, count)),
  ];
  return card("Click shards", table(columns, rates.after.click_shards));
}

/**
 * @param {Rates} rates
 * @param {Api.Status} status
 */
function ledgerShardsCard(rates, status) {
  /** @type {Column<Api.ShardHealth<Api.LedgerFigures>>[]} */
  const columns = [
    { title: "Shard", cell: ({ shard }) => shard },
    { title: "Nodes", cell: ({ shard }) => replicas(status, shard) },
    { title: "Watermark", cell: ({ figures }) => ifKnown(figures?.watermark, formatSecond) },
    numberColumn("Lag", ({ figures }) => ifKnown(figures?.lag_ms, formatDuration)),
    numberColumn("Entries/s", ({ shard }) =>
      perSecond(rates.of((health) => health.ledger_shards.find((other) => other.shard === shard)?.figures?.entries)),
    ),
    numberColumn("Unpublished", ({ figures }) => ifKnown(figures?.pending_bytes, bytes)),
    numberColumn("Stored", ({ figures }) => ifKnown(figures?.stored_bytes, bytes)),
  ];
  return card("Ledger shards", table(columns, rates.after.ledger_shards));
}
