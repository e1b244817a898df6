// @ts-check
// The limits of time in the rules of counting.
import { DAY_MS, MINUTE_MS } from "./time.js";

/** How far a valid attempt's event time may be before its stamp, and after it. */
export const MAX_AGE_MS = DAY_MS;
export const MAX_AHEAD_MS = 5 * MINUTE_MS;
export const VOID_WAIT_MS = DAY_MS;
/** How far back a void reaches to its click, and a retraction to its void. */
export const VERDICT_REACH_MS = 60 * DAY_MS;
