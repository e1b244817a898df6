// @ts-check
// Which stretch of time a dashboard shows, and in what steps. All of it lives in the address, so a view can be shared.
import { DAY_MS, HOUR_MS, MINUTE_MS, endOf, formatDay, startOf, wallClock } from "../lib/time.js";

/** @typedef {{fromMs: number, toMs: number, step: Api.Step}} Range */
/** @typedef {{startMs: number, endMs: number, totals: Api.Totals | null, revised: boolean, complete: boolean, isPart: boolean}} Slot `totals` is null while nothing is known, and `isPart` tells that an end of the range cuts the step */

export const PRESETS = new Map([
  ["1h", HOUR_MS],
  ["6h", 6 * HOUR_MS],
  ["24h", DAY_MS],
  ["7d", 7 * DAY_MS],
  ["30d", 30 * DAY_MS],
]);

/** @type {[Api.Step, number][]} */
const STEPS = [
  ["minute", MINUTE_MS],
  ["hour", HOUR_MS],
  ["day", DAY_MS],
  ["month", 28 * DAY_MS],
];
/** Clicks are still on time for this long after their minute. */
const ON_TIME_MS = MINUTE_MS;
const MAX_SLOTS = 3_000;
const COMFORTABLE_SLOTS = 400;
/** A preset reaches a little past the present, which leaves room to show that the rest is unknown. */
const ROOM_AHEAD = 0.1;

/**
 * The name of the preset, or nothing for a range with fixed ends.
 * @param {Visit["query"]} query
 */
export function presetOf(query) {
  if (query.from && query.to) return undefined;
  return PRESETS.has(query.range ?? "") ? query.range : "1h";
}

/** @param {Visit["query"]} query */
function spanMs(query) {
  // Throws for an end that is no time.
  for (const end of [query.from, query.to]) if (end) wallClock(end);
  const span = PRESETS.get(presetOf(query) ?? "") ?? Date.parse(query.to ?? "") - Date.parse(query.from ?? "");
  if (!(span > 0)) throw new Error("A range must end after it starts.");
  return span;
}

/**
 * The steps in which the range can be drawn, and the one to use.
 * @param {Visit["query"]} query
 */
export function stepsOf(query) {
  const span = spanMs(query);
  if (span / DAY_MS > MAX_SLOTS) throw new Error(`A range may have ${MAX_SLOTS} days at most.`);
  const offered = STEPS.filter(([step, ms]) => (step === "month" ? span >= ms - HOUR_MS : span / ms <= MAX_SLOTS)).map(
    ([step]) => step,
  );
  const [comfortable] = STEPS.find(([, ms]) => span / ms <= COMFORTABLE_SLOTS) ?? STEPS[2];
  return { offered, chosen: offered.find((step) => step === query.step) ?? comfortable };
}

/**
 * A preset is widened to whole steps. Fixed ends are kept to the minute, so they may cut the first step and the last.
 * @param {Visit["query"]} query
 * @param {number} nowMs
 * @returns {Range}
 */
export function rangeOf(query, nowMs) {
  const step = stepsOf(query).chosen;
  const span = spanMs(query);
  const [fromMs, toMs] = presetOf(query)
    ? [nowMs - span, nowMs + span * ROOM_AHEAD]
    : [Date.parse(query.from ?? ""), Date.parse(query.to ?? "")];
  const unit = presetOf(query) ? step : "minute";
  return { fromMs: startOf(fromMs, unit), toMs: endOf(startOf(toMs - 1, unit), unit), step };
}

/**
 * The billing day that the range is, if it is exactly one.
 * @param {Range} range
 */
export function dayOf({ fromMs, toMs }) {
  return fromMs === startOf(fromMs, "day") && toMs === endOf(fromMs, "day") ? formatDay(fromMs) : undefined;
}

/**
 * Every step of the range. The API leaves out those with no entry: before the watermark that means zero, and after it unknown.
 * @param {Range} range
 * @param {Api.Counts} counts
 */
export function slotsOf({ fromMs, toMs, step }, counts) {
  const watermarkMs = Date.parse(counts.watermark);
  const windows = new Map(counts.windows.map((window) => [Date.parse(window.start), window]));
  const starts = new Set(windows.keys());
  for (let startMs = startOf(fromMs, step); startMs < toMs; startMs = endOf(startMs, step)) starts.add(startMs);
  return [...starts]
    .sort((a, b) => a - b)
    .map(
      /** @returns {Slot} */ (stepStartMs, index, sorted) => {
        const window = windows.get(stepStartMs);
        const startMs = Math.max(stepStartMs, fromMs);
        const endMs = sorted[index + 1] ?? toMs;
        const totals = window ?? (startMs < watermarkMs ? { clicks: 0, voided: 0, cost_micros: 0n } : null);
        return {
          startMs,
          endMs,
          totals,
          revised: window?.revised ?? false,
          complete: endMs + ON_TIME_MS <= watermarkMs,
          isPart: startMs > stepStartMs || (endMs === toMs && toMs < endOf(stepStartMs, step)),
        };
      },
    );
}
