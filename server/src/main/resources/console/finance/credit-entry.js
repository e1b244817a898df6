// @ts-check
// The form for one credit or charge.
import { changed, go, href, path } from "../lib/address.js";
import { ApiError, get, getAll, write } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { counted, inCurrency } from "../lib/numbers.js";
import { DAY_MS, formatDay } from "../lib/time.js";
import { describe } from "../ui/errors.js";
import { confirmed, field, form, idField, reasonField } from "../ui/forms.js";
import { loaded } from "../ui/loading.js";
import { card, note, notice } from "../ui/parts.js";
import { displacedWords, entryWords, sentWords, size, storedWords, unreadWords } from "./entry-words.js";
import { digestOf, markRead, markSent, newCreditId, unanswered, unreadOf, untaken } from "./unanswered.js";

/** @typedef {import("./unanswered.js").Sent} Sent */

const KINDS = ["goodwill", "pricing", "overdelivery", "fraud"];
const MICRO_DIGITS = 6;
/** A day before that is more likely a wrong year than a late correction. */
const USUAL_DAYS_BACK = 90;

/**
 * @param {Visit} visit its query names any entry that led to this page
 * @param {() => void} listAgain
 */
export function entryCard(visit, listAgain) {
  const { signal } = visit;
  const enteredId = visit.query.entered;
  /** What this page has sent or told of, by id. A repeat from here keeps its id even if another tab has seen the outcome. */
  const awaited = new Map(untaken().map((sent) => [sent.creditId, sent]));
  /** @type {Map<string, HTMLElement | undefined>} */
  const reminders = new Map(
    untaken().map((sent) => [sent.creditId, lookUp(sent.creditId, signal, (entry) => lostAnswerNotice(sent, entry))]),
  );
  /** Not the form's own outcome, which an edit takes away. @type {Content} */
  let outcome =
    enteredId && lookUp(enteredId, signal, (entry) => entry && notice("good", "Entered: ", entryWords(entry), "."));
  const notices = h("div", { class: "stack" });

  function draw() {
    const displaced = unanswered().filter((sent) => sent.isTaken);
    fill(
      notices,
      outcome,
      [...reminders.values()],
      displaced.map((sent) => reminder(sent, displacedWords(sent), true)),
    );
  }

  /**
   * @param {Sent} sent
   * @param {Api.Credit | undefined} entry
   */
  function lostAnswerNotice(sent, entry) {
    if (entry) return reminder(sent, storedWords(entry, sent), true);
    const words = [unreadWords(sent, "got no answer, and is not stored so far"), "Enter it again; it counts once. "];
    return sent.unread.length > 0 && reminder(sent, words, false);
  }

  /**
   * @param {Sent} sent
   * @param {Content} words
   * @param {boolean} isTaken
   */
  function reminder({ creditId, unread }, words, isTaken) {
    function dismiss() {
      if (isTaken) awaited.delete(creditId);
      markRead(creditId, unread, isTaken);
      reminders.delete(creditId);
      draw();
    }
    return notice("warn", words, h("button", { type: "button", click: dismiss }, "Understood"));
  }

  /** @param {Record<string, string>} values */
  async function enter(values) {
    const { advertiser } = values;
    const micros = String(microsOf(values));
    const tries = () => [...awaited.values(), ...untaken()].filter((sent) => sent.advertiser === advertiser);
    const repeatedId = () => tries().find((sent) => sent.amounts.includes(micros))?.creditId;
    const plannedId = repeatedId() ?? tries()[0]?.creditId ?? newCreditId();
    if (!(await confirmed(signal, `Enter the ${values.direction}`, await consequence(values, plannedId, signal))))
      return;
    // Another tab may have sent this entry while the question was open.
    const creditId = repeatedId() ?? plannedId;
    // After a reload, the entry before would pass for this one.
    history.replaceState(null, "", changed(visit, { entered: undefined }));
    const before = tries().flatMap((sent) => (sent.creditId === creditId ? sent.amounts : []));
    const unread = unreadOf(creditId);
    const sent = {
      creditId,
      advertiser,
      amounts: [...new Set([...before, micros])],
      unread: [...new Set([...unread, micros])],
      digest: digestOf(contentOf(values)),
    };
    const earlierReminder = reminders.get(creditId);
    reminders.delete(creditId);
    awaited.set(creditId, sent);
    markSent(sent);
    // If this repeats a displaced entry, that must not be asked for again, whatever becomes of the answer.
    const repeated = unanswered().filter((other) => other.isTaken && other.advertiser === advertiser);
    repeated.forEach((other) => markRead(other.creditId, [micros]));
    outcome = null;
    draw();
    try {
      const instead = await send(values, creditId, signal);
      if (!signal.aborted) settle(sent, micros, instead);
    } catch (error) {
      if (error instanceof ApiError && error.isTemporary) {
        reminders.set(creditId, notice("bad", unreadWords(sent, "got no answer"), describe(error)));
      } else {
        if (!unread.includes(micros)) markRead(creditId, [micros]);
        reminders.set(creditId, earlierReminder);
        repeated.forEach(markSent);
        outcome = notice("bad", "Your ", sentWords(advertiser, micros), " was refused. ", describe(error));
      }
    }
    draw();
  }

  /**
   * @param {Sent} sent whose id is stored
   * @param {string} micros
   * @param {Api.Credit | undefined} earlier the try that was stored, if it was not this one
   */
  function settle({ creditId, advertiser, digest }, micros, earlier) {
    const stored = String(earlier?.amount_micros ?? micros);
    awaited.delete(creditId);
    markRead(creditId, [micros, stored], true);
    if (!earlier) return go(href("/credits", { advertiser_id: advertiser, entered: creditId }));
    outcome =
      digestOf(earlier) === digest
        ? notice(
            "good",
            entryWords(earlier),
            ", is stored from an earlier try, and counts once. Entering it again would make a second one.",
          )
        : notice(
            "warn",
            "Your ",
            sentWords(advertiser, micros),
            " was not entered, because your earlier try was stored: ",
            entryWords(earlier),
            ". To correct that, enter the difference. To add this one too, enter it again.",
          );
    listAgain();
  }

  draw();
  return card(
    "New entry",
    form("Enter", fields(), enter),
    notices,
    note("To send a file of them, use clickledger credits send."),
  );
}

function fields() {
  return [
    idField("Advertiser id", "advertiser", { required: true }),
    choice("Direction", "direction", ["credit", "charge"]),
    field(inCurrency("Amount"), "amount", {
      required: true,
      inputmode: "decimal",
      pattern: "[0-9]{1,9}(\\.[0-9]{1,6})?",
      title: "Digits, with a point before any decimals, such as 80.50",
    }),
    choice("Kind", "kind", KINDS),
    idField("Ad id, if it is for one", "ad"),
    field("Day, if it is for one", "day", { type: "date" }),
    reasonField(),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 1024, size: 50 }),
  ];
}

/** @param {Record<string, string>} values */
function microsOf({ amount, direction }) {
  const [units, fraction = ""] = amount.split(".");
  const micros = BigInt(units + fraction.padEnd(MICRO_DIGITS, "0"));
  if (micros === 0n) throw new Error("The amount must be more than 0.");
  return direction === "credit" ? micros : -micros;
}

/** @param {Record<string, string>} values */
function contentOf(values) {
  return {
    amount_micros: microsOf(values),
    kind: values.kind,
    reason: values.reason,
    public_reason: values.public_reason || null,
    ad_id: values.ad || null,
    service_period: values.day || null,
  };
}

/**
 * An earlier try from another browser, or at another node's address, has left no id here. So it names the last entry of that amount.
 * @param {Record<string, string>} values
 * @param {string} creditId
 * @param {AbortSignal} signal
 */
async function consequence(values, creditId, signal) {
  const { advertiser, ad, day } = values;
  const micros = microsOf(values);
  /** @type {{credits: Api.Credit[]}} */
  const { credits } = await getAll(path`/v1/advertisers/${advertiser}/credits`, "credits", {}, signal);
  const alike = credits.findLast((entry) => entry.amount_micros === micros && entry.credit_id !== creditId);
  const isTaken = credits.some((entry) => entry.credit_id === creditId);
  const displaced = isTaken ? [] : unreadOf(creditId).filter((other) => BigInt(other) !== micros);
  const { now } = day ? await get("/v1/status", {}, signal) : { now: null };
  const daysBack = now ? (Date.parse(formatDay(now)) - Date.parse(day)) / DAY_MS : 0;
  return [
    `Advertiser ${advertiser} is ${micros > 0 ? "credited" : "charged"} `,
    size(micros),
    " on its next invoice",
    ad && `, for ad ${ad}`,
    day && `, for the day ${day}`,
    ". The entry is recorded under your name, and stays for ever.",
    alike && h("strong", {}, " This would be in addition to ", entryWords(alike), "."),
    displaced.map((other) =>
      h("strong", {}, " It takes the place of your unanswered ", sentWords(advertiser, other), "."),
    ),
    daysBack > USUAL_DAYS_BACK && h("strong", {}, ` Check the day: it is ${counted(daysBack, "day")} ago.`),
  ];
}

/**
 * Gives the earlier try, if one was stored in its place.
 * @param {Record<string, string>} values
 * @param {string} creditId
 * @param {AbortSignal} signal
 */
async function send(values, creditId, signal) {
  try {
    const { duplicate } = await write("/v1/credits", {
      credit_id: creditId,
      advertiser_id: values.advertiser,
      ...contentOf(values),
      // Fifteen digits are exact in a number.
      amount_micros: Number(microsOf(values)),
    });
    return duplicate > 0 ? await find(creditId, signal) : undefined;
  } catch (error) {
    if (!(error instanceof ApiError) || error.isTemporary) throw error;
    return (await find(creditId, signal)) ?? Promise.reject(error);
  }
}

/**
 * @param {string} creditId
 * @param {AbortSignal} signal
 * @returns {Promise<Api.Credit | undefined>}
 */
async function find(creditId, signal) {
  return (await get("/v1/credits", { credit_id: creditId }, signal)).credits[0];
}

/**
 * @param {string} creditId
 * @param {AbortSignal} signal
 * @param {(entry: Api.Credit | undefined) => Content} render
 */
function lookUp(creditId, signal, render) {
  return loaded(signal, () => find(creditId, signal), render);
}

/**
 * @param {string} label
 * @param {string} name
 * @param {string[]} values
 */
function choice(label, name, values) {
  const options = values.map((value) => h("option", { value }, value));
  return h("label", {}, h("span", {}, label), h("select", { name }, options));
}
