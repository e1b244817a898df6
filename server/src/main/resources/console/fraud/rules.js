// @ts-check
import { go, href, path } from "../lib/address.js";
import { get, write } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { may } from "../lib/session.js";
import { formatExactly, formatSecond } from "../lib/time.js";
import { confirmed, field, form } from "../ui/forms.js";
import { loaded, wordsOn } from "../ui/loading.js";
import { badge, card, facts, given, heading, link, note, notice, roleNote, tiles } from "../ui/parts.js";
import { numberColumn, pagedTable } from "../ui/table.js";

const REFRESH_MS = 1_500;
const LIST_REFRESH_MS = 3_000;
const WHAT_COUNTS =
  "These figures are of every click that a rule matches, also one that was void already or has been reinstated since. So the bill may fall by less: its preview told by how much.";

/** @type {Record<Api.Rule["state"], [import("../ui/parts.js").Tone, meaning: string]>} */
const STATES = {
  applying: ["warn", "Voiding the clicks that match"],
  watching: ["good", "Catching clicks that arrive late"],
  done: ["good", "No more clicks can match"],
  failed: ["bad", "Stopped before it was done"],
  retracting: ["warn", "Withdrawing its voids"],
  retracted: ["plain", "All its voids are withdrawn"],
};

/** @param {Visit} visit */
export function rulesPage({ signal }) {
  /** @type {Column<Api.Rule>[]} */
  const columns = [
    { title: "Rule", cell: (rule) => link(href(path`/rules/${rule.rule_id}`), `No. ${rule.rule_id}`) },
    { title: "State", cell: stateBadge },
    {
      title: "Voids",
      kind: "text",
      cell: (rule) => [criteriaWords(rule), h("div", { class: "muted note" }, rangeWords(rule))],
    },
    { title: "Reason", kind: "text", cell: (rule) => given(rule.reason) },
    { title: "By", cell: (rule) => given(rule.created_by) },
    numberColumn("Clicks matched", (rule) => count(rule.voided_clicks)),
    numberColumn(inCurrency("Their cost"), (rule) => money(rule.voided_cost_micros)),
  ];
  return [
    heading("Fraud rules", {
      about: "A rule voids many clicks at once, catches those that arrive late, and can be retracted whole.",
      actions: may("fraud") && [
        h("a", { class: "button", href: href("/clicks") }, "Void one click"),
        h("a", { class: "button primary", href: href("/rules/new") }, "New rule"),
      ],
    }),
    !may("fraud") && roleNote("make a rule", "fraud"),
    card(
      "Newest first",
      pagedTable(
        signal,
        { path: "/v1/rules", field: "rules", columns, whenEmpty: "No rule has been made yet." },
        LIST_REFRESH_MS,
      ),
      note(WHAT_COUNTS),
    ),
  ];
}

/** @param {Visit} visit */
export function rulePage({ values: [id], signal }) {
  // Outside of what is drawn again at each refresh, so that it keeps the focus and what was typed.
  const retraction = h("div");
  const refusal = h("div");
  const retract = may("fraud") ? retractCard(id, refusal, signal) : roleNote("retract it", "fraud");

  /** @param {Api.Rule} rule */
  function render(rule) {
    if (rule.retracted_at) fill(retraction);
    else if (!retraction.hasChildNodes()) fill(retraction, retract);
    return [
      rule.problem && notice(rule.state === "failed" ? "bad" : "warn", rule.problem),
      tiles(
        ["State", stateBadge(rule), STATES[rule.state][1]],
        ["Clicks matched", count(rule.voided_clicks), "With those that were void already"],
        [inCurrency("Cost of all matched"), money(rule.voided_cost_micros)],
      ),
      withdrawnNotice(rule),
      note(WHAT_COUNTS),
      card(
        "Rule",
        facts(
          ["Voids", criteriaWords(rule)],
          ["Event time", rangeWords(rule)],
          ["Reason", given(rule.reason)],
          ["Public reason", given(rule.public_reason)],
          ["Checked through", rule.checked_through && formatSecond(rule.checked_through)],
          ["Made", `${formatSecond(rule.created_at)} by ${rule.created_by}`],
          ["Retracted", rule.retracted_at && `${formatSecond(rule.retracted_at)} by ${rule.retracted_by}`],
          ["Reason of the retraction", given(rule.retraction_reason)],
          ["Its public reason", given(rule.retraction_public_reason)],
        ),
      ),
    ];
  }

  return [
    heading(`Rule ${id}`, { trail: [link(href("/rules"), "Fraud rules")] }),
    loaded(
      signal,
      () => get(path`/v1/rules/${id}`, {}, signal),
      render,
      (rule) => (rule.state === "retracted" ? null : REFRESH_MS),
    ),
    retraction,
    refusal,
  ];
}

/**
 * @param {string} id
 * @param {HTMLElement} refusal outlasts the card, which another's retraction takes away
 * @param {AbortSignal} signal
 */
function retractCard(id, refusal, signal) {
  const consequence = `Every click that rule ${id} voided is charged again, unless another void stands. This can't be undone.`;
  const fields = [
    field("Reason, for staff only", "reason", { maxlength: 128, size: 50 }),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 128, size: 50 }),
  ];
  return card(
    "Retraction",
    form("Retract this rule", fields, async ({ reason, public_reason }) => {
      if (!(await confirmed(signal, "Retract the rule", consequence))) return;
      fill(refusal);
      const reasons = { reason: reason || null, public_reason: public_reason || null };
      const answer = await wordsOn(409, write(path`/v1/rules/${id}/retract`, reasons));
      if (typeof answer === "string")
        fill(refusal, notice("bad", "Your retraction and its reasons were not stored. ", answer));
      else if (!signal.aborted) go(location.hash);
    }),
  );
}

/** @param {Api.Rule} rule */
function withdrawnNotice({ withdrawn_clicks: clicks, withdrawn_cost_micros: cost }) {
  if (!clicks || cost === null) return null;
  return notice("warn", `Withdrawn singly since: ${count(clicks)} of these voids, worth `, money(cost), ".");
}

/** @param {Api.Rule} rule */
function stateBadge({ state }) {
  return badge(state, STATES[state][0]);
}

/** @param {Api.Criteria} rule */
function criteriaWords({ source, backfill, advertiser_id: advertiser, ad_id: ad, max_clicks_per_minute: limit }) {
  return [
    "Clicks",
    source === "" ? " with an empty source" : source && [" from the source ", given(source)],
    ad && ` on ad ${ad}`,
    advertiser && ` of advertiser ${advertiser}`,
    backfill && [" added by the backfill ", given(backfill)],
    limit != null && ` in minutes when one source has more than ${count(limit)} on one ad`,
  ];
}

/** @param {Api.Criteria} rule */
function rangeWords({ from, to }) {
  return `${formatExactly(from)} to ${formatExactly(to)}`;
}
