// @ts-check
// The form for one credit or charge.
import { changed, go, href, path } from "../lib/address.js";
import { ApiError, get, getAll, write } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { inCurrency, money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { formatMinute } from "../lib/time.js";
import { confirmed, field, form, idField, reasonField } from "../ui/forms.js";
import { loaded } from "../ui/loading.js";
import { card, note, notice } from "../ui/parts.js";
import { digestOf, markNoted, markSeen, markSent, newCreditId, unanswered } from "./unanswered.js";

/** @typedef {import("./unanswered.js").Sent} Sent */

const KINDS = ["goodwill", "pricing", "overdelivery", "fraud"];
const MICRO_DIGITS = 6;

/** @type {Record<string, string>} */
const LABELS = {
  advertiser_id: "Advertiser id",
  amount_micros: "Amount",
  ad_id: "Ad id",
  service_period: "Day",
  public_reason: "Public reason",
};

/**
 * @param {Visit} visit its query names any entry that led to this page
 * @param {() => void} listAgain
 */
export function entryCard(visit, listAgain) {
  const { signal } = visit;
  const enteredId = visit.query.entered;
  /** What this page has sent or told of, by id. A repeat from here keeps its id even if another tab has seen the outcome. */
  const awaited = new Map(unanswered().map((sent) => [sent.creditId, sent]));
  const earlier = h(
    "div",
    { class: "stack" },
    enteredId && lookUp(enteredId, signal, (entry) => entry && notice("good", "Entered: ", entryWords(entry), ".")),
    unanswered().map((sent) => lookUp(sent.creditId, signal, (entry) => lostAnswerNotice(sent, entry, forget))),
  );
  const fields = [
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

  /** @param {string} creditId */
  function forget(creditId) {
    awaited.delete(creditId);
    markSeen(creditId);
  }

  /** @param {Record<string, string>} values */
  async function enter(values) {
    const { advertiser } = values;
    const micros = String(microsOf(values));
    const tries = () => [...awaited.values(), ...unanswered()].filter((sent) => sent.advertiser === advertiser);
    const repeatedId = () => tries().find((sent) => sent.amounts.includes(micros))?.creditId;
    const plannedId = repeatedId() ?? tries()[0]?.creditId ?? newCreditId();
    if (!(await confirmed(signal, `Enter the ${values.direction}`, await consequence(values, plannedId, signal))))
      return null;
    // Another tab may have sent this entry while the question was open.
    const creditId = repeatedId() ?? plannedId;
    fill(earlier);
    // After a reload, the entry before would pass for this one.
    history.replaceState(null, "", changed(visit, { entered: undefined }));
    const before = tries().flatMap((sent) => (sent.creditId === creditId ? sent.amounts : []));
    const amounts = [...new Set([...before, micros])];
    const sent = { creditId, advertiser, amounts, digest: digestOf(contentOf(values)) };
    const hasNotice = unanswered().some((other) => other.creditId === creditId && !other.isNoted);
    awaited.set(creditId, sent);
    markSent(sent);
    const notEntered = await send(values, creditId, signal, () => hasNotice || markNoted(creditId));
    if (signal.aborted) return null;
    // Not as the form's outcome, which an edit in the meantime would keep from being shown.
    fill(earlier, notEntered);
    forget(creditId);
    if (notEntered) listAgain();
    else go(href("/credits", { advertiser_id: advertiser, entered: creditId }));
    return null;
  }

  return card(
    "New entry",
    form("Enter", fields, enter),
    earlier,
    note("To send a file of them, use clickledger credits send."),
  );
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
  return [
    `Advertiser ${advertiser} is ${micros > 0 ? "credited" : "charged"} `,
    size(micros),
    " on its next invoice",
    ad && `, for ad ${ad}`,
    day && `, for the day ${day}`,
    ". The entry is recorded under your name, and stays for ever.",
    alike && h("strong", {}, " This would be in addition to ", entryWords(alike), "."),
  ];
}

/**
 * Gives a notice if an earlier try was stored in its place.
 * @param {Record<string, string>} values
 * @param {string} creditId
 * @param {AbortSignal} signal
 * @param {() => void} onRefused
 */
async function send(values, creditId, signal, onRefused) {
  try {
    const { duplicate } = await write("/v1/credits", {
      credit_id: creditId,
      advertiser_id: values.advertiser,
      ...contentOf(values),
      // Fifteen digits are exact in a number.
      amount_micros: Number(microsOf(values)),
    });
    return (
      duplicate > 0 &&
      notice(
        "good",
        "This entry is stored, from an earlier try, and counts once. Entering it again would make a second one.",
      )
    );
  } catch (error) {
    if (!(error instanceof ApiError) || error.isTemporary) throw error;
    const stored = await find(creditId, signal);
    if (!stored) {
      onRefused();
      throw new Error(error.message.replace(/\w+_\w+/g, (name) => (LABELS[name] ? `“${LABELS[name]}”` : name)));
    }
    return notice(
      "warn",
      "This was not entered, because your earlier try was stored: ",
      entryWords(stored),
      ". To correct that, enter the difference. To add this one too, enter it again.",
    );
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
 * @param {Sent} sent
 * @param {Api.Credit | undefined} entry
 * @param {(creditId: string) => void} forget
 */
function lostAnswerNotice({ advertiser, creditId, digest, isNoted }, entry, forget) {
  if (isNoted && !entry) return null;
  function dismiss() {
    if (entry) forget(creditId);
    else markNoted(creditId);
    element.remove();
  }
  const element = notice(
    "warn",
    entry
      ? storedWords(entry, digest)
      : `Your last entry for advertiser ${advertiser} got no answer, and is not stored so far. Enter it again; it counts once. `,
    h("button", { type: "button", click: dismiss }, "Understood"),
  );
  return element;
}

/**
 * @param {Api.Credit} entry
 * @param {string} digest of the last entry that was sent with its id
 */
function storedWords(entry, digest) {
  return digestOf(entry) === digest
    ? ["Its answer was lost, but this was stored: ", entryWords(entry), ". "]
    : [
        "Your last entry was not entered, because your earlier try was stored: ",
        entryWords(entry),
        ". To add the last one too, press Understood and enter it again. ",
      ];
}

/** @param {Api.Credit} entry */
function entryWords({ number, amount_micros: micros, advertiser_id, ad_id, service_period, author, received_at }) {
  return [
    `No. ${number}, a ${micros > 0 ? "credit" : "charge"} of `,
    size(micros),
    ` for advertiser ${advertiser_id}`,
    ad_id && `, for ad ${ad_id}`,
    service_period && `, for the day ${service_period}`,
    `, by ${author} at ${formatMinute(received_at)}`,
  ];
}

/** @param {bigint} micros */
function size(micros) {
  return [money(micros < 0 ? -micros : micros), ` ${session().billing.currency}`];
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
