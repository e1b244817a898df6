// @ts-check
import { go, href } from "../lib/address.js";
import { get } from "../lib/api.js";
import { retractButton, voidCard } from "../fraud/verdicts.js";
import { inCurrency, money } from "../lib/numbers.js";
import { may } from "../lib/session.js";
import { formatInstant, formatMinute, formatSecond } from "../lib/time.js";
import { field, form, timeField, typedTime } from "../ui/forms.js";
import { adLink, advertiserLink, invoiceLink, periodLink, revisionLink, windowAddress } from "../ui/links.js";
import { loaded, nullOn } from "../ui/loading.js";
import { badge, card, empty, facts, given, heading, link, muted } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";
import { reasonBadge, verdictWords } from "./words.js";

const UNPUBLISHED_REFRESH_MS = 1_000;

/**
 * One click id: its attempts and verdicts, and the way to its invoice.
 * @param {Visit} visit
 */
export function clickPage({ query: { id, event_time: eventTime }, signal }) {
  const fields = [
    field("Click id", "id", { value: id, required: true, maxlength: 128 }),
    timeField("Event time, if over a day ago", "event_time", eventTime, { step: 0.001 }),
  ];
  const query = { click_id: id, event_time: eventTime };

  /** @param {Api.Story | null} story */
  function render(story) {
    if (!story)
      return card(
        "Not found",
        empty("No attempt or verdict has this id. A click that is over a day old is found only with its event time."),
      );
    const click = story.attempts.find(
      ({ status, event_time }) => status === "accepted" && event_time === story.event_time,
    );
    return [
      clickCard(story, click),
      click && card("From the click to its invoice", chain(query, signal)),
      card("Attempts", table(attemptColumns(), story.attempts)),
      card("Verdicts", table(verdictColumns(story), story.verdicts, "No verdict names this click.")),
      click && may("fraud") && !story.void && voidCard(click),
    ];
  }

  return [
    heading("Clicks", { about: "Follow one click from its attempts to its invoice." }),
    card(
      "Look up",
      form("Look up", fields, (values) =>
        go(href("/clicks", { id: values.id, event_time: typedTime(values.event_time) })),
      ),
    ),
    id && loaded(signal, () => nullOn(404, get("/v1/clicks", query, signal)), render),
  ];
}

/**
 * @param {Api.Story} story
 * @param {Api.Attempt | undefined} click the attempt that was counted
 */
function clickCard(story, click) {
  if (!click) return card("Click", facts(["Id", given(story.click_id)], ["State", badge("not counted")]));
  const { advertiser_id: advertiser, ad_id: ad } = click;
  return card(
    "Click",
    facts(
      ["Id", given(story.click_id)],
      [
        "State",
        [story.void ? badge("void", "bad") : badge("billable", "good"), " ", story.late && badge("late", "warn")],
      ],
      ["Advertiser", advertiserLink(advertiser)],
      ["Ad", adLink(advertiser, ad)],
      [
        "Minute",
        story.window_start && link(windowAddress(advertiser, ad, story.window_start), formatMinute(story.window_start)),
      ],
      [inCurrency("Cost"), money(click.cost_micros)],
    ),
  );
}

/**
 * @param {Query} query
 * @param {AbortSignal} signal
 */
function chain(query, signal) {
  /** @type {Column<Api.Change>[]} */
  const columns = [
    { title: "Change", cell: ({ cause }) => reasonBadge(cause.change) },
    { title: "Took effect", cell: ({ cause }) => formatSecond(cause.at) },
    { title: "Verdict", kind: "text", cell: ({ cause }) => verdictWords(cause.verdict) },
    {
      title: "Revision",
      cell: ({ entry, published }) =>
        entry
          ? revisionLink(entry, `Revision ${entry.revision}`)
          : muted(published ? "none of its own" : "not published yet"),
    },
    { title: "Period", cell: (change) => periodLink(change.billing_period) },
    {
      title: "Invoice",
      cell: ({ invoice }) =>
        invoice ? invoiceLink(invoice.advertiser_id, invoice.period, `No. ${invoice.number}`) : muted("not invoiced"),
    },
    { title: "Series", cell: ({ invoice }) => invoice?.series ?? "" },
  ];
  /** @returns {Promise<Api.ClickChain>} */
  const load = () => get("/v1/explain", query, signal);
  return loaded(
    signal,
    load,
    ({ changes }) => table(columns, changes),
    ({ changes }) => (changes.every((change) => change.published) ? null : UNPUBLISHED_REFRESH_MS),
  );
}

/** @returns {Column<Api.Attempt>[]} */
function attemptColumns() {
  return [
    { title: "Received", cell: (attempt) => formatInstant(attempt.received_at) },
    { title: "Outcome", cell: (attempt) => badge(attempt.status, attempt.status === "accepted" ? "good" : "plain") },
    { title: "Event time", cell: (attempt) => formatInstant(attempt.event_time) },
    { title: "Advertiser / ad", cell: (attempt) => `${attempt.advertiser_id} / ${attempt.ad_id}` },
    { title: "Source", kind: "text", cell: (attempt) => given(attempt.source) },
    numberColumn(inCurrency("Cost"), (attempt) => money(attempt.cost_micros)),
  ];
}

/**
 * @param {Api.Story} story
 * @returns {Column<Api.Verdict>[]}
 */
function verdictColumns(story) {
  return [
    { title: "Received", cell: (verdict) => formatInstant(verdict.received_at) },
    {
      title: "Action",
      cell: (verdict) => [
        badge(verdict.action, verdict.action === "void" ? "bad" : "good"),
        may("fraud") && retractButton(story, verdict),
      ],
    },
    { title: "Outcome", cell: (verdict) => badge(verdict.code ?? verdict.status) },
    { title: "Verdict", kind: "text", cell: verdictWords },
  ];
}
