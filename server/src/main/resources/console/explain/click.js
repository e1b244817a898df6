// @ts-check
import { go, href } from "../lib/address.js";
import { get } from "../lib/api.js";
import { TOO_OLD_TO_VOID, isOutOfReach, retractButton, voidCard } from "../fraud/verdicts.js";
import { MAX_AGE_MS, MAX_AHEAD_MS } from "../lib/limits.js";
import { inCurrency, money } from "../lib/numbers.js";
import { may } from "../lib/session.js";
import { formatInstant, formatMinute, formatSecond, iso } from "../lib/time.js";
import { field, form } from "../ui/forms.js";
import {
  adLink,
  advertiserLink,
  clickLink,
  invoiceLink,
  periodLink,
  revisionLink,
  windowAddress,
} from "../ui/links.js";
import { loaded, wordsOn } from "../ui/loading.js";
import { badge, card, empty, facts, given, heading, link, muted, note, roleNote } from "../ui/parts.js";
import { numberColumn, table } from "../ui/table.js";
import { timeField } from "../ui/time-field.js";
import { clickOf, isVoidGiven, ownVerdicts } from "./story.js";
import { reasonBadge, verdictWords } from "./words.js";

const REFRESH_MS = 5_000;
const UNPUBLISHED_REFRESH_MS = 1_000;

/** @typedef {{verdict: Api.Verdict, isOwn: boolean, isTooOld: boolean}} Row */
/** @typedef {{story: Api.Story, rows: Row[], isTooOld: boolean}} Found */
/** @typedef {{why: string, rows: Row[], unlistedVoids: string[]}} NotFound */

/**
 * One click id: its attempts and verdicts, and the way to its invoice.
 * @param {Visit} visit
 */
export function clickPage({ query: { id, event_time: eventTime, received_at: receivedAt }, signal }) {
  const when = timeField("Event time, if over a day ago", "event_time", eventTime, { step: 0.001 });
  const fields = [field("Click id", "id", { value: id, required: true, maxlength: 128 }), when.element];
  const query = { click_id: id, event_time: eventTime || (receivedAt && timeNaming(receivedAt)) };
  const named = new Map();
  /** Kept from one refresh to the next, with what is typed in it. @type {HTMLElement | undefined} */
  let voiding;
  /** @type {HTMLElement | undefined} */
  let changes;
  /** Kept likewise, with their outcomes. @type {Map<string, HTMLElement>} */
  const buttons = new Map();

  /**
   * @param {Row} row a void
   * @param {Api.Attempt} [click]
   */
  function retraction({ verdict, isTooOld }, click) {
    if (isTooOld) return note("Too old to be retracted: over 60 days.");
    const key = `${click?.event_time} ${verdict.verdict_id}`;
    if (!buttons.has(key)) buttons.set(key, retractButton(verdict, click, signal));
    return buttons.get(key);
  }

  /** @returns {Promise<Found | NotFound>} */
  async function load() {
    /** @type {[Api.Story | string, Api.Status]} */
    const [story, { now }] = await Promise.all([
      wordsOn(404, get("/v1/clicks", query, signal)),
      get("/v1/status", {}, signal),
    ]);
    if (typeof story === "string") return { why: story, ...(await verdictsWithoutStory(now)) };
    // The page stays with its click, also when that ages or its id is used again.
    query.event_time = story.event_time ?? query.event_time;
    const isOwn = await ownVerdicts(story, named, signal);
    const rows = story.verdicts.map((verdict, index) => ({
      verdict,
      isOwn: isOwn[index],
      isTooOld: isOutOfReach(verdict.received_at, now),
    }));
    return { story, rows, isTooOld: story.event_time !== null && isOutOfReach(story.event_time, now) };
  }

  /**
   * A click's story ends after 62 days, while a later void of it can still be retracted.
   * @param {string | null} now
   * @returns {Promise<Omit<NotFound, "why">>}
   */
  async function verdictsWithoutStory(now) {
    /** @type {{verdicts: Api.Verdict[], unlisted_voids: string[]} | string} */
    const list = await wordsOn(409, get("/v1/verdicts", { click_id: id }, signal));
    if (typeof list === "string") return { rows: [], unlistedVoids: [] };
    const isMeant = (/** @type {string} */ time) =>
      !query.event_time || Math.abs(Date.parse(time) - Date.parse(query.event_time)) < MAX_AGE_MS / 2;
    const rows = list.verdicts.map((verdict) => ({
      verdict,
      isOwn: verdict.click_event_time ? isMeant(verdict.click_event_time) : false,
      isTooOld: isOutOfReach(verdict.received_at, now),
    }));
    return { rows, unlistedVoids: list.unlisted_voids };
  }

  /** @param {NotFound} notFound */
  function renderWithoutStory({ why, rows, unlistedVoids }) {
    /** @type {Column<Row>[]} */
    const columns = [
      ...verdictColumns(rows, (row) => row.isOwn && retraction(row)),
      { title: "Click of", cell: ({ verdict }) => verdict.click_event_time && formatSecond(verdict.click_event_time) },
    ];
    const standing = unlistedVoids.map((time) =>
      note(`The click of ${formatSecond(time)} is void by a void that is not listed.`),
    );
    return [
      card("Not found", empty(why), spacesNote(id ?? "", eventTime)),
      standing.length > 0 && card("Void clicks with this id", standing),
      rows.length > 0 && card("Verdicts with this id", table(columns, rows)),
    ];
  }

  /** @param {Found | NotFound} found */
  function render(found) {
    if ("why" in found) return renderWithoutStory(found);
    const { story, rows, isTooOld } = found;
    const click = clickOf(story);
    if (!click) {
      const waits = (/** @type {Row} */ row) => !query.event_time && row.verdict.status === "pending";
      return [
        noClickCard(story, query.event_time),
        card("Attempts", table(attemptColumns(), story.attempts)),
        card(
          "Verdicts",
          table(
            verdictColumns(rows, (row) => waits(row) && retraction(row)),
            rows,
            "No verdict has this id.",
          ),
        ),
      ];
    }
    const [own, others] = [true, false].map((isOwn) => rows.filter((row) => row.isOwn === isOwn));
    voiding = may("fraud") && !story.void ? (voiding ?? voidCard(click, signal)) : undefined;
    changes ??= chain(query, signal);
    return [
      clickCard(story, click),
      card("From the click to its invoice", changes),
      card("Attempts", table(attemptColumns(click), story.attempts)),
      card(
        "Verdicts",
        table(
          verdictColumns(rows, (row) => story.void && retraction(row, click)),
          own,
          "No verdict names this click.",
        ),
      ),
      others.length > 0 &&
        card(
          "Other verdicts with this id",
          note("These are not known to bear on this click. They may name another that has the same id, or none."),
          table(
            verdictColumns(rows, () => null),
            others,
          ),
        ),
      voiding && (isTooOld ? card("Void this click", empty(TOO_OLD_TO_VOID)) : voiding),
    ];
  }

  return [
    heading("Clicks", { about: "Follow one click from its attempts to its invoice." }),
    card(
      "Look up",
      form("Look up", fields, (values) => go(href("/clicks", { id: values.id, event_time: when.time() }))),
    ),
    id && loaded(signal, load, render, () => REFRESH_MS),
    !may("fraud") && roleNote("void a click or retract a void", "fraud"),
  ];
}

/**
 * An event time that names the click of a valid attempt: the middle of those that the attempt can have had. The
 * attempts of any other click with its id have times outside them, and so are further away.
 * @param {string} receivedAt
 */
function timeNaming(receivedAt) {
  return iso(Date.parse(receivedAt) + (MAX_AHEAD_MS - MAX_AGE_MS) / 2);
}

/**
 * An id may have spaces, so one that was pasted with it is pointed out and not removed.
 * @param {string} id
 * @param {string | undefined} eventTime
 */
function spacesNote(id, eventTime) {
  const bare = id.trim();
  return bare && bare !== id && note("This id begins or ends with a space. Without it: ", clickLink(bare, eventTime));
}

/**
 * A click that is not found may well have been counted, at another time.
 * @param {Api.Story} story
 * @param {string | undefined} eventTime
 */
function noClickCard(story, eventTime) {
  const why = eventTime
    ? "No click near that time: none with this id is within 24 h 5 min of it. Check the id and the date."
    : "Not found within the last 24 h 5 min. For an older click, give its event time.";
  return card("Click", facts(["Id", given(story.click_id)], ["State", why]));
}

/**
 * @param {Api.Story} story
 * @param {Api.Attempt} click the attempt that was counted
 */
function clickCard(story, click) {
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
      cell: ({ invoice, sealed }) => {
        if (invoice) return invoiceLink(invoice.advertiser_id, invoice.period, `No. ${invoice.number}`);
        if (!sealed) return muted("not invoiced yet");
        return muted(may("finance") ? "sealed, with nothing to invoice" : "sealed; finance sees the invoice");
      },
    },
    { title: "Series", cell: ({ invoice }) => invoice?.series ?? "" },
  ];
  /** @returns {Promise<Api.ClickChain>} */
  const load = () => get("/v1/explain", query, signal);
  return loaded(
    signal,
    load,
    ({ changes }) => table(columns, changes),
    ({ changes }) => (changes.every((change) => change.published) ? REFRESH_MS : UNPUBLISHED_REFRESH_MS),
  );
}

/**
 * @param {Api.Attempt} [click] the page's
 * @returns {Column<Api.Attempt>[]}
 */
function attemptColumns(click) {
  return [
    {
      title: "Received",
      cell: (attempt) => [
        formatInstant(attempt.received_at),
        attempt.backfill && badge(`backfill ${attempt.backfill}`),
      ],
    },
    {
      title: "Outcome",
      cell: (attempt) =>
        attempt.status === "accepted"
          ? [
              badge("accepted", "good"),
              attempt !== click && [
                click ? " as another click, " : " as the click ",
                clickLink(attempt.click_id, attempt.event_time),
              ],
            ]
          : badge(attempt.status),
    },
    { title: "Event time", cell: (attempt) => formatInstant(attempt.event_time) },
    { title: "Advertiser / ad", cell: (attempt) => `${attempt.advertiser_id} / ${attempt.ad_id}` },
    { title: "Source", kind: "text", cell: (attempt) => given(attempt.source) },
    numberColumn(inCurrency("Cost"), (attempt) => money(attempt.cost_micros)),
  ];
}

/**
 * @param {Row[]} rows all of the id's
 * @param {(row: Row) => Content} offer for a void that has not been retracted
 * @returns {Column<Row>[]}
 */
function verdictColumns(rows, offer) {
  /** @param {Row} row */
  function retraction(row) {
    const isRetracted = rows
      .slice(rows.indexOf(row))
      .some(({ verdict }) => verdict.verdict_id === row.verdict.verdict_id && verdict.action === "retract");
    return may("fraud") && isVoidGiven(row.verdict) && !isRetracted && offer(row);
  }
  return [
    { title: "Received", cell: ({ verdict }) => formatInstant(verdict.received_at) },
    {
      title: "Action",
      cell: (row) => [badge(row.verdict.action, row.verdict.action === "void" ? "bad" : "good"), retraction(row)],
    },
    { title: "Outcome", cell: ({ verdict }) => badge(verdict.code ?? verdict.status) },
    { title: "Verdict", kind: "text", cell: ({ verdict }) => verdictWords(verdict) },
  ];
}
