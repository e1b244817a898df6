// @ts-check
// Errors in the reader's words. The node's are written for those who call its API or run it.
import { ApiError } from "../lib/api.js";
import { isStaff } from "../lib/session.js";
import { formatExactly } from "../lib/time.js";

/** @type {Record<string, string | undefined>} */
const FIELDS = {
  ad_id: "“Ad id”",
  advertiser_id: "“Advertiser id”",
  amount_micros: "“Amount”",
  as_of: "“As of the watermark”",
  backfill: "“Backfill”",
  click_id: "click id",
  credit_id: "“Credit id”",
  event_time: "event time",
  from: "the start",
  max_clicks_per_minute: "“Limit”",
  public_reason: "“Public reason”",
  service_period: "“Day”",
  source: "“Source”",
  to: "the end",
};

/** A name that is also a plain word counts only as a sentence's subject, in a list, or after a closing "before". */
const FIELD = /\b[a-z]+(?:_[a-z]+)+\b|^[a-z]+(?= must | has )|(?<=needs |, )[a-z]+(?=, )|(?<=before )to$/g;
const LIMIT_IN_TIME = /(?<=, at )\d{4}-\S+Z(?= or )/;

/** @param {unknown} error */
export function describe(error) {
  if (!(error instanceof ApiError)) return sentence(error instanceof Error ? error.message : String(error));
  const words = error.message.replace(FIELD, (name) => FIELDS[name] ?? name).replace(LIMIT_IN_TIME, formatExactly);
  return sentence(words) + (error.cause && isStaff() ? ` The node says: ${error.cause}.` : "");
}

/** @param {string} words */
function sentence(words) {
  return words.replace(/^[a-z]+ /, (word) => word[0].toUpperCase() + word.slice(1)).replace(/([^.)])$/, "$1.");
}
