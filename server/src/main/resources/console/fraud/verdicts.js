// @ts-check
// Verdicts on single clicks.
import { go } from "../lib/address.js";
import { send } from "../lib/api.js";
import { money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { action, confirmed, field, form } from "../ui/forms.js";
import { card } from "../ui/parts.js";

/** @param {Api.Attempt} click */
export function voidCard(click) {
  // Drawn once, so that sending again after a lost answer is a duplicate and no second void.
  const verdictId = `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
  const consequence = () => [
    `Advertiser ${click.advertiser_id} is credited `,
    money(click.cost_micros),
    ` ${session().billing.currency}. The void is recorded under your name, and can be retracted.`,
  ];
  const fields = [
    field("Reason, for staff only", "reason", { required: true, maxlength: 1024, size: 50 }),
    field("Public reason, which the advertiser sees", "public_reason", { maxlength: 1024, size: 50 }),
  ];
  return card(
    "Void this click",
    form("Void", fields, async ({ reason, public_reason }) => {
      if (!(await confirmed("Void the click", consequence()))) return;
      await give({
        verdict_id: verdictId,
        click_id: click.click_id,
        action: "void",
        reason,
        public_reason: public_reason || null,
        event_time: click.event_time,
        advertiser_id: click.advertiser_id,
      });
    }),
  );
}

/**
 * A button for a void that still stands, and nothing for any other verdict.
 * @param {Api.Story} story
 * @param {Api.Verdict} verdict
 */
export function retractButton(story, { verdict_id, click_id, status }) {
  const isRetracted = story.verdicts.some((other) => other.verdict_id === verdict_id && other.action === "retract");
  return (
    !isRetracted &&
    (status === "accepted" || status === "pending") &&
    action("Retract", async () => {
      if (!(await confirmed("Retract the void", "The click is charged again, unless another void stands."))) return;
      await give({ verdict_id, click_id, action: "retract" });
    })
  );
}

/** @param {Partial<Api.Verdict>} verdict */
async function give(verdict) {
  await send("POST", "/v1/verdicts", verdict);
  go(location.hash);
}
