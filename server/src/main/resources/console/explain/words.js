// @ts-check
// How the pages that explain a figure name its reasons.
import { h } from "../lib/dom.js";
import { may } from "../lib/session.js";
import { badge, given, muted } from "../ui/parts.js";

/** @type {Record<Api.Reason | Api.Cause["change"], import("../ui/parts.js").Tone>} */
const TONES = {
  on_time: "plain",
  late: "warn",
  fraud: "bad",
  void: "bad",
  reinstated: "good",
  reinstate: "good",
  recount: "warn",
};

/** @param {Api.Reason | Api.Cause["change"]} reason */
export function reasonBadge(reason) {
  return badge(reason, TONES[reason]);
}

/** @param {Api.Cause["verdict"]} verdict */
export function verdictWords(verdict) {
  return (
    verdict && [
      verdict.reason || verdict.public_reason
        ? given(verdict.reason || verdict.public_reason)
        : muted(may("finance", "fraud") ? "no reason given" : "Reason not shared"),
      verdict.reason && verdict.public_reason && h("div", { class: "note" }, "Public: ", given(verdict.public_reason)),
      h("div", { class: "muted note" }, given(verdict.verdict_id), verdict.author && ` by ${verdict.author}`),
    ]
  );
}
