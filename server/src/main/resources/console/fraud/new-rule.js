// @ts-check
import { go, href, path } from "../lib/address.js";
import { send } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, counted, inCurrency, money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { action, confirmed, field, form, idField, timeField, typedTime } from "../ui/forms.js";
import { periodLink } from "../ui/links.js";
import { badge, card, heading, link, note, notice, tiles } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";

/** A rule can be applied only from its preview, and any edit takes the preview away. */
export function newRulePage() {
  const fields = [
    timeField("Clicks from", "from", undefined, { required: true }),
    timeField("Up to", "to", undefined, { required: true }),
    idField("Advertiser id", "advertiser_id"),
    idField("Ad id, with its advertiser", "ad_id"),
    field("Source", "source", { maxlength: 128 }),
    field("Limit: clicks per source, ad and minute", "max_clicks_per_minute", { type: "number", min: 1 }),
    field("Reason, for staff only", "reason", { maxlength: 128 }),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 128 }),
  ];
  return [
    heading("New fraud rule", { trail: [link(href("/rules"), "Fraud rules")] }),
    card(
      "Which clicks to void",
      note(
        "Give a range of event time, and at least a source, an advertiser or a limit. A click must meet all that you give. Where a source passes the limit, all its clicks on that ad in that minute are voided.",
      ),
      h(
        "div",
        { class: "grid-form" },
        form("Preview", fields, (values) => preview(criteriaOf(values))),
      ),
    ),
  ];
}

/** @param {Record<string, string>} values */
function criteriaOf(values) {
  return {
    ...Object.fromEntries(Object.entries(values).filter(([, value]) => value !== "")),
    from: typedTime(values.from),
    to: typedTime(values.to),
    max_clicks_per_minute: values.max_clicks_per_minute ? Number(values.max_clicks_per_minute) : undefined,
  };
}

/** @param {object} criteria */
async function preview(criteria) {
  /** @type {Api.Preview} */
  const touched = await send("POST", "/v1/rules/preview", criteria);
  const sealed = touched.periods.filter((period) => period.sealed).length;
  /** @type {Column<Api.PeriodPreview>[]} */
  const columns = [
    { title: "Period", cell: (row) => [periodLink(row.period), row.sealed && badge("sealed", "warn")] },
    numberColumn("Clicks", (row) => count(row.clicks)),
    numberColumn(inCurrency("Their cost"), (row) => money(row.cost_micros)),
  ];
  return [
    h("h2", {}, "Preview"),
    tiles(
      ["Clicks to void", count(touched.clicks), `Besides ${count(touched.already_void)} void already`],
      ["Sealed periods touched", count(sealed)],
      [inCurrency("Their cost"), money(touched.cost_micros)],
    ),
    sealed > 0 &&
      notice(
        "warn",
        "Sealed invoices don't change. Their clicks are credited on a later invoice, as prior-period lines.",
      ),
    table(columns, touched.periods, "No click to void so far. The rule would still catch those that arrive later."),
    action("Apply this rule", () => apply(criteria, touched), "danger"),
  ];
}

/**
 * @param {object} criteria
 * @param {Api.Preview} touched
 */
async function apply(criteria, touched) {
  const consequence = [
    `It voids ${counted(touched.clicks, "click")} worth `,
    money(touched.cost_micros),
    ` ${session().billing.currency}, and matching clicks that arrive later. It can be retracted whole.`,
  ];
  if (!(await confirmed("Apply the rule", consequence))) return;
  /** @type {Api.Rule} */
  const rule = await send("POST", "/v1/rules", criteria);
  go(href(path`/rules/${rule.rule_id}`));
}
