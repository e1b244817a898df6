// @ts-check
// Every time is shown and typed in the billing zone, so that a day here is the day on the invoice.
import { session } from "./session.js";

export const MINUTE_MS = 60_000;
export const HOUR_MS = 60 * MINUTE_MS;
export const DAY_MS = 24 * HOUR_MS;

/** @type {Intl.DateTimeFormat | undefined} */
let offsets;

/** @param {number} ms */
function offsetMs(ms) {
  offsets ??= new Intl.DateTimeFormat("en", { timeZone: session().billing.zone, timeZoneName: "longOffset" });
  const [, sign = "+", hours = "0", minutes = "0"] = /GMT([+-])(\d\d):(\d\d)/.exec(offsets.format(ms)) ?? [];
  return (sign === "-" ? -1 : 1) * (Number(hours) * HOUR_MS + Number(minutes) * MINUTE_MS);
}

/** @param {number} ms */
export function iso(ms) {
  return new Date(ms).toISOString();
}

/**
 * The wall clock's reading, as `2027-01-05T12:00:00.000`.
 * @param {number | string} time
 */
export function wallClock(time) {
  const ms = new Date(time).getTime();
  return iso(ms + offsetMs(ms)).slice(0, -1);
}

/**
 * When the wall clock shows a reading: the first time if it does so twice, and the same distance into the gap if never.
 * @param {string} reading as a `datetime-local` input gives it
 */
export function fromWallClock(reading) {
  const asUtcMs = Date.parse(`${reading}Z`);
  const [before, after] = [asUtcMs - DAY_MS, asUtcMs + DAY_MS].map((ms) => asUtcMs - offsetMs(ms));
  return [before, after].find((ms) => ms + offsetMs(ms) === asUtcMs) ?? before;
}

/**
 * The start of the minute, hour or day that holds a time.
 * @param {number} ms
 * @param {Api.Step} step
 */
export function startOf(ms, step) {
  if (step === "day") return startOfDay(formatDay(ms));
  return ms - ((ms + offsetMs(ms)) % (step === "hour" ? HOUR_MS : MINUTE_MS));
}

/** @param {string} day */
export function startOfDay(day) {
  return fromWallClock(`${day}T00:00`);
}

/**
 * The end of the minute, hour or day that starts at a time. Clock changes make some longer or shorter.
 * @param {number} startMs
 * @param {Api.Step} step
 */
export function endOf(startMs, step) {
  return step === "minute" ? startMs + MINUTE_MS : startOf(startMs + 1.5 * (step === "hour" ? HOUR_MS : DAY_MS), step);
}

/** @param {number | string} time */
export function formatDay(time) {
  return wallClock(time).slice(0, 10);
}

/** @param {number | string} time */
export function formatMinute(time) {
  return wallClock(time).slice(0, 16).replace("T", " ");
}

/** @param {number | string} time */
export function formatSecond(time) {
  return wallClock(time).slice(0, 19).replace("T", " ");
}

/** @param {number | string} time */
export function formatInstant(time) {
  return wallClock(time).replace("T", " ");
}

/** @param {number} ms */
export function formatDuration(ms) {
  if (ms < MINUTE_MS) return `${(Math.max(0, ms) / 1000).toFixed(1)} s`;
  if (ms < HOUR_MS) return `${Math.floor(ms / MINUTE_MS)} min ${Math.floor((ms % MINUTE_MS) / 1000)} s`;
  return `${Math.floor(ms / HOUR_MS)} h ${Math.floor((ms % HOUR_MS) / MINUTE_MS)} min`;
}
