// @ts-check
import { go, href, path } from "../lib/address.js";
import { ApiError, getAll, post, write } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, counted, inCurrency, money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { action, confirmed, field, form, idField } from "../ui/forms.js";
import { periodLink } from "../ui/links.js";
import { badge, card, heading, link, note, notice, tiles } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";
import { timeField } from "../ui/time-field.js";

/** The node gives up after two minutes. */
const PREVIEW_TIMEOUT_MS = 125_000;
/** @type {(keyof Api.Criteria)[]} */
const OTHER_TERMS = [
  "advertiser_id",
  "ad_id",
  "source",
  "backfill",
  "max_clicks_per_minute",
  "reason",
  "public_reason",
];

/**
 * A rule can be applied only from its preview, and any edit takes the preview away.
 * @param {Visit} visit
 */
export function newRulePage({ signal }) {
  const from = timeField("Clicks from", "from", undefined, { required: true });
  const to = timeField("Up to", "to", undefined, { required: true });
  const fields = [
    from.element,
    to.element,
    idField("Advertiser id", "advertiser_id"),
    idField("Ad id, with its advertiser", "ad_id"),
    field("Source", "source", { maxlength: 128 }),
    field("Added by the backfill named", "backfill", { maxlength: 64 }),
    field("Limit: clicks per source, ad and minute", "max_clicks_per_minute", { type: "number", min: 1 }),
    field("Reason, for staff only", "reason", { maxlength: 128 }),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 128 }),
  ];
  return [
    heading("New fraud rule", { trail: [link(href("/rules"), "Fraud rules")] }),
    card(
      "Which clicks to void",
      note(
        "Give a range of event time, and at least a source, an advertiser, a backfill or a limit. A click must meet all that you give. Where a source passes the limit, all its clicks on that ad in that minute are voided.",
      ),
      h(
        "div",
        { class: "grid-form" },
        form("Preview", fields, (values) => preview(criteriaOf(values, from.time(), to.time()), signal)),
      ),
    ),
  ];
}

/**
 * @param {Record<string, string>} values
 * @returns {Api.Criteria}
 */
function criteriaOf(values, from = "", to = "") {
  return {
    ...Object.fromEntries(Object.entries(values).filter(([, value]) => value !== "")),
    from,
    to,
    max_clicks_per_minute: values.max_clicks_per_minute ? Number(values.max_clicks_per_minute) : undefined,
  };
}

/** @param {AbortSignal} signal */
async function allRules(signal) {
  /** @type {{rules: Api.Rule[]}} */
  const { rules } = await getAll("/v1/rules", "rules", {}, signal);
  return rules;
}

/**
 * @param {Api.Criteria} criteria
 * @returns {Promise<Api.Preview>}
 */
async function touchedBy(criteria) {
  for (;;) {
    try {
      return await post("/v1/rules/preview", criteria, AbortSignal.timeout(PREVIEW_TIMEOUT_MS));
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 429 && error.message.includes("still running"))) throw error;
    }
  }
}

/**
 * This token's rules over the same times.
 * @param {Api.Criteria} criteria
 * @param {Api.Rule[]} rules
 */
function earlierRules(criteria, rules) {
  return rules.filter(
    (rule) =>
      rule.created_by === session().identity.name &&
      Date.parse(rule.from) === Date.parse(criteria.from) &&
      Date.parse(rule.to) === Date.parse(criteria.to),
  );
}

/** @param {Api.Rule} rule */
function hasEnded(rule) {
  return Boolean(rule.retracted_at) || rule.state === "failed";
}

/**
 * The node answers the same terms from the same token with the rule that it has, and voids nothing anew.
 * @param {Api.Criteria} criteria
 * @param {Api.Rule[]} earlier
 */
function noticeOfRepeat(criteria, earlier) {
  const same = earlier.find(
    (rule) => !hasEnded(rule) && OTHER_TERMS.every((term) => (rule[term] ?? null) === (criteria[term] ?? null)),
  );
  return (
    same &&
    notice(
      "warn",
      "This rule exists already, as ",
      link(href(path`/rules/${same.rule_id}`), `rule ${same.rule_id}`),
      ". Applying it again would change nothing: a click whose void by it was retracted stays billed. To void such a click, give another reason.",
    )
  );
}

/**
 * @param {Api.Criteria} criteria
 * @param {AbortSignal} signal
 */
async function preview(criteria, signal) {
  const rules = await allRules(signal);
  const repeat = noticeOfRepeat(criteria, earlierRules(criteria, rules));
  if (repeat) return repeat;
  const touched = await touchedBy(criteria);
  const sealed = touched.periods.filter((period) => period.sealed).length;
  /** @type {Column<Api.PeriodPreview>[]} */
  const columns = [
    { title: "Period", cell: (row) => [periodLink(row.period), row.sealed && badge("sealed", "warn")] },
    numberColumn("Clicks", (row) => count(row.clicks)),
    numberColumn(inCurrency("Their cost"), (row) => money(row.cost_micros)),
  ];
  /** @type {HTMLElement} */
  const button = action("Apply this rule", () => apply(criteria, () => button.isConnected, signal), "danger");
  const voidCost = touched.already_void_cost_micros ?? null;
  return [
    h("h2", {}, "Preview"),
    tiles(
      ["Clicks matched", count(touched.clicks + touched.already_void), `${count(touched.already_void)} void already`],
      [inCurrency("Cost of all matched"), voidCost === null ? "Unknown" : money(touched.cost_micros + voidCost)],
      ["Clicks to void", count(touched.clicks)],
      [inCurrency("Their cost"), money(touched.cost_micros), "What the bills fall by"],
      ["Sealed periods touched", count(sealed)],
    ),
    criteria.source !== criteria.source?.trim() &&
      notice("warn", "The source begins or ends with a space, which counts as part of it."),
    sealed > 0 &&
      notice(
        "warn",
        "Sealed invoices don't change. Their clicks are credited on a later invoice, as prior-period lines.",
      ),
    table(columns, touched.periods, "No click to void so far. The rule would still catch those that arrive later."),
    button,
  ];
}

/**
 * Takes the first key that wasn't refused and whose rule hasn't ended, so all tries share it, from any node's page. The node adds the token and the terms.
 * @param {Api.Criteria} criteria
 * @param {Api.Rule[]} ended
 */
async function create(criteria, ended) {
  for (let key = 0; ; key++) {
    try {
      /** @type {Api.Rule} */
      const rule = await write("/v1/rules", criteria, { "Idempotency-Key": `console-${key}` });
      if (!ended.some((old) => old.rule_id === rule.rule_id)) return rule;
    } catch (error) {
      if (!(error instanceof Error && error.message.endsWith("give a new Idempotency-Key"))) throw error;
    }
  }
}

/**
 * @param {Api.Criteria} criteria
 * @param {() => boolean} isOffered false once an edit has taken the preview away
 * @param {AbortSignal} signal
 */
async function apply(criteria, isOffered, signal) {
  const rules = await allRules(signal);
  const earlier = earlierRules(criteria, rules);
  const repeat = noticeOfRepeat(criteria, earlier);
  if (repeat) return repeat;
  // Since the preview, clicks may have arrived or been billed again.
  const touched = await touchedBy(criteria);
  if (!isOffered()) return null;
  const consequence = [
    `It voids ${counted(touched.clicks, "click")} worth `,
    money(touched.cost_micros),
    ` ${session().billing.currency}, and matching clicks that arrive later. It can be retracted whole.`,
  ];
  if (!(await confirmed(signal, "Apply the rule", consequence))) return null;
  const rule = await create(criteria, earlier.filter(hasEnded));
  if (!signal.aborted) go(href(path`/rules/${rule.rule_id}`));
  return null;
}
