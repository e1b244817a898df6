// @ts-check
// A story has the attempts and verdicts of an id, and an id may be used for a new click after a day. This tells them apart.
import { ApiError, get } from "../lib/api.js";
import { VOID_WAIT_MS } from "../lib/limits.js";

/** A story lists no more. */
const MAX_ATTEMPTS = 20_000;

/**
 * The attempt that was counted.
 * @param {Api.Story} story
 */
export function clickOf(story) {
  return story.attempts.find(({ status, event_time }) => status === "accepted" && event_time === story.event_time);
}

/**
 * A void that was given for the first time, and not refused.
 * @param {Api.Verdict} verdict
 */
export function isVoidGiven({ action, status }) {
  return action === "void" && (status === "accepted" || status === "pending");
}

/**
 * For each verdict, whether it is known to be about the story's click: a void that names it, and what follows with that
 * void's id.
 * @param {Api.Story} story
 * @param {Map<string, string | null>} named the event time of the click that each time names, as far as it was asked
 * @param {AbortSignal} signal
 */
export async function ownVerdicts(story, named, signal) {
  const click = clickOf(story);
  /** @type {Map<string, boolean>} */
  const isOwn = new Map();
  const flags = [];
  for (const verdict of story.verdicts) {
    if (verdict.click_event_time) {
      isOwn.set(verdict.verdict_id, verdict.click_event_time === story.event_time);
    } else if (click && isVoidGiven(verdict)) {
      // The story doesn't name a void's click in format version 1, nor if it waited in release 0.2.0.
      const time = verdict.event_time ?? click.event_time;
      const couldName = couldHaveNamed(verdict, click, story.attempts);
      if (couldName && time !== click.event_time && !named.has(time)) {
        named.set(time, await clickNear(click.click_id, time, signal));
      }
      isOwn.set(verdict.verdict_id, couldName && (time === click.event_time || named.get(time) === click.event_time));
    }
    flags.push(isOwn.get(verdict.verdict_id) ?? false);
  }
  return flags;
}

/**
 * By all but its event time.
 * @param {Api.Verdict} verdict
 * @param {Api.Attempt} click
 * @param {Api.Attempt[]} attempts
 */
function couldHaveNamed(verdict, click, attempts) {
  if (verdict.advertiser_id && verdict.advertiser_id !== click.advertiser_id) return false;
  const sinceVoidMs = (/** @type {Api.Attempt} */ attempt) =>
    Date.parse(attempt.received_at) - Date.parse(verdict.received_at);
  const valid = attempts
    .slice(attempts.indexOf(click))
    .filter(({ status }) => status === "accepted" || status === "duplicate");
  const next = valid.find((attempt) => attempt !== click && attempt.status === "accepted");
  if (verdict.status === "pending") {
    const own = next ? valid.slice(0, valid.indexOf(next)) : valid;
    return own.map(sinceVoidMs).some((ms) => ms >= 0 && ms <= VOID_WAIT_MS);
  }
  if (sinceVoidMs(click) > 0) return false;
  if (verdict.event_time) return true;
  // A void with no time names the click that is then the latest.
  return next ? sinceVoidMs(next) > 0 : attempts.length < MAX_ATTEMPTS || valid.some((one) => sinceVoidMs(one) >= 0);
}

/**
 * @param {string} clickId
 * @param {string} time
 * @param {AbortSignal} signal
 * @returns {Promise<string | null>}
 */
async function clickNear(clickId, time, signal) {
  try {
    return (await get("/v1/clicks", { click_id: clickId, event_time: time }, signal)).event_time;
  } catch (error) {
    if (error instanceof ApiError && !error.isTemporary) return null;
    throw error;
  }
}
