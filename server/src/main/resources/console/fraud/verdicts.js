// @ts-check
// Verdicts on single clicks.
import { go } from "../lib/address.js";
import { ApiError, write } from "../lib/api.js";
import { VERDICT_REACH_MS } from "../lib/limits.js";
import { money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { formatSecond } from "../lib/time.js";
import { action, confirmed, field, form, reasonField } from "../ui/forms.js";
import { card, given } from "../ui/parts.js";

export const TOO_OLD_TO_VOID = "This click is too old to be voided: a void reaches 60 days back.";
const RETRACTED_MEANWHILE =
  "Nothing was credited: your earlier try was stored, and has been retracted since. To give a new void, send this again.";

/**
 * Whether a void can no longer reach a click of this event time, or a retraction a void that was received then.
 * @param {string} time
 * @param {string | null} now the cluster's
 */
export function isOutOfReach(time, now) {
  return now !== null && Date.parse(now) - Date.parse(time) > VERDICT_REACH_MS;
}

/**
 * @param {Api.Attempt} click
 * @param {AbortSignal} signal
 */
export function voidCard(click, signal) {
  // Drawn once, so that sending again after a lost answer is a duplicate and no second void.
  let verdictId = newVerdictId();
  const consequence = () => [
    name(click),
    ` is voided. Advertiser ${click.advertiser_id} is credited `,
    money(click.cost_micros),
    ` ${session().billing.currency}. The void is recorded under your name, and can be retracted.`,
  ];
  const fields = [
    reasonField(),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 1024, size: 50 }),
  ];
  return card(
    "Void this click",
    form("Void", fields, async ({ reason, public_reason }) => {
      if (!(await confirmed(signal, "Void the click", consequence()))) return;
      /** @type {{results: {status: string, code?: string}[]}} */
      const answer = await write("/v1/verdicts", {
        verdict_id: verdictId,
        click_id: click.click_id,
        action: "void",
        reason,
        public_reason: public_reason || null,
        event_time: click.event_time,
        advertiser_id: click.advertiser_id,
      }).catch((error) => {
        throw error instanceof ApiError && error.message.includes("over 60 days old")
          ? new Error(TOO_OLD_TO_VOID)
          : error;
      });
      if (foundNothing(answer)) throw new Error(TOO_OLD_TO_VOID);
      if (answer.results[0]?.code === "retracted") {
        verdictId = newVerdictId();
        throw new Error(RETRACTED_MEANWHILE);
      }
      showAfresh(signal);
    }),
  );
}

/**
 * @param {Api.Verdict} verdict a void
 * @param {Api.Attempt | undefined} click the one that it stands on, if that has a story
 * @param {AbortSignal} signal
 */
export function retractButton({ verdict_id, click_id, click_event_time: time }, click, signal) {
  const consequence = () =>
    click
      ? [name(click), ` is charged to advertiser ${click.advertiser_id} again, unless another void stands.`]
      : time
        ? [name({ click_id, event_time: time }), " is charged again, unless another void stands."]
        : ["The void no longer waits for a click with the id ", given(click_id), "."];
  return action("Retract", async () => {
    if (!(await confirmed(signal, "Retract the void", consequence()))) return;
    const answer = await write("/v1/verdicts", { verdict_id, click_id, action: "retract" });
    if (foundNothing(answer)) throw new Error("The void is too old to be retracted: over 60 days.");
    showAfresh(signal);
  });
}

function newVerdictId() {
  return `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
}

/** @param {{results: {status: string, code?: string}[]}} answer to one verdict */
function foundNothing({ results: [result] }) {
  return result?.status === "pending" || result?.code === "unmatched";
}

/** @param {{click_id: string, event_time: string}} click */
function name(click) {
  return ["The click ", given(click.click_id), ` of ${formatSecond(click.event_time)}`];
}

/** @param {AbortSignal} signal */
function showAfresh(signal) {
  if (!signal.aborted) go(location.hash);
}
