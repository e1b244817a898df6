// @ts-check
// Every time is shown and typed in the billing zone, so that a day here is the day on the invoice.
import { session } from "./session.js";

export const MINUTE_MS = 60_000;
export const HOUR_MS = 60 * MINUTE_MS;
export const DAY_MS = 24 * HOUR_MS;

/**
 * By the rules that the cluster fixed at its creation. The browser's own may differ, or lack the zone.
 * @param {number} ms
 */
function offsetMs(ms) {
  const { offsets } = session();
  return (offsets.findLast((offset) => offset.from_ms <= ms) ?? offsets[0]).offset_ms;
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
  if (Number.isNaN(ms)) throw new Error(`A time looks like 2027-01-05T12:00:00Z, and ${time} does not.`);
  return iso(ms + offsetMs(ms)).slice(0, -1);
}

/**
 * The times at which the wall clock shows a reading: two or none around a clock change, and otherwise one.
 * @param {string} reading as a `datetime-local` input gives it
 */
export function timesOf(reading) {
  const asUtcMs = Date.parse(`${reading}Z`);
  if (Number.isNaN(asUtcMs)) return [];
  const candidates = [asUtcMs - DAY_MS, asUtcMs + DAY_MS].map((ms) => asUtcMs - offsetMs(ms));
  return [...new Set(candidates)].filter((ms) => ms + offsetMs(ms) === asUtcMs);
}

/**
 * When the wall clock shows a reading: the first time if it does so twice, and the same distance into the gap if never.
 * @param {string} reading
 */
export function fromWallClock(reading) {
  const asUtcMs = Date.parse(`${reading}Z`);
  return timesOf(reading)[0] ?? asUtcMs - offsetMs(asUtcMs - DAY_MS);
}

/**
 * The start of the minute, hour, day or month that holds a time. Where the clocks change by part of an hour, the short hour begins at the change.
 * @param {number} ms
 * @param {Api.Step} step
 */
export function startOf(ms, step) {
  if (step === "day") return startOfDay(formatDay(ms));
  if (step === "month") return startOfDay(`${formatMonth(ms)}-01`);
  const stepMs = step === "hour" ? HOUR_MS : MINUTE_MS;
  let startMs = ms - ((ms + offsetMs(ms)) % stepMs);
  while (startMs < ms && (offsetMs(startMs) - offsetMs(ms)) % stepMs !== 0) startMs += MINUTE_MS;
  return startMs;
}

/** @param {string} day */
export function startOfDay(day) {
  return fromWallClock(`${day}T00:00`);
}

/**
 * The end of the step that starts at a time. Clock changes make some longer or shorter.
 * @param {number} startMs
 * @param {Api.Step} step
 */
export function endOf(startMs, step) {
  if (step === "minute") return startMs + MINUTE_MS;
  if (step === "day") return startOf(startMs + 1.5 * DAY_MS, step);
  if (step === "month") return startOf(startMs + 45 * DAY_MS, step);
  const halfWayMs = startOf(startMs + HOUR_MS / 2, step);
  return halfWayMs > startMs ? halfWayMs : startOf(startMs + HOUR_MS, step);
}

/** @param {number | string} time */
export function formatMonth(time) {
  return wallClock(time).slice(0, 7);
}

/** @param {number | string} time */
export function formatDay(time) {
  return wallClock(time).slice(0, 10);
}

/** @param {number | string} time */
export function formatMinute(time) {
  return format(time, 16);
}

/** @param {number | string} time */
export function formatSecond(time) {
  return format(time, 19);
}

/** @param {number | string} time */
export function formatInstant(time) {
  return format(time, 23);
}

/**
 * With its milliseconds, if it has any, so that typing it gives the same figures.
 * @param {string} time
 */
export function formatWatermark(time) {
  return Date.parse(time) % 1000 ? formatInstant(time) : formatSecond(time);
}

/**
 * With as many digits as it has.
 * @param {string} time
 */
export function formatExactly(time) {
  const ms = Date.parse(time);
  return ms % 1000 ? formatInstant(ms) : ms % MINUTE_MS ? formatSecond(ms) : formatMinute(ms);
}

/**
 * A reading that a clock change repeats has its offset after it.
 * @param {number | string} time
 * @param {number} length
 */
function format(time, length) {
  const reading = wallClock(time);
  const text = reading.slice(0, length).replace("T", " ");
  return timesOf(reading).length > 1 ? `${text} ${formatOffset(new Date(time).getTime())}` : text;
}

/** @param {number} ms */
export function formatOffset(ms) {
  const offset = offsetMs(ms);
  return `UTC${offset < 0 ? "\u2212" : "+"}${iso(Math.abs(offset)).slice(11, 16)}`;
}

/** @param {number} ms */
export function formatDuration(ms) {
  if (ms < MINUTE_MS) return `${(Math.max(0, ms) / 1000).toFixed(1)} s`;
  if (ms < HOUR_MS) return `${Math.floor(ms / MINUTE_MS)} min ${Math.floor((ms % MINUTE_MS) / 1000)} s`;
  return `${Math.floor(ms / HOUR_MS)} h ${Math.floor((ms % HOUR_MS) / MINUTE_MS)} min`;
}
