// @ts-check
import { changed, go } from "../lib/address.js";
import { h } from "../lib/dom.js";
import { form, idField, timeField, typedTime } from "../ui/forms.js";
import { segments } from "../ui/parts.js";
import { PRESETS, presetOf, stepsOf } from "./range.js";

/**
 * The choices of range, step, ad and watermark.
 * @param {Visit} visit
 */
export function controls(visit) {
  const { query } = visit;
  const steps = stepsOf(query);
  const ranges = [...PRESETS.keys()].map((range) => ({
    label: range.replace(/[hd]/, " $&"),
    address: changed(visit, { range, from: null, to: null, step: null, rows: null }),
    chosen: range === presetOf(query),
  }));
  const panel = h("div", { class: "card", hidden: true }, filterForm(visit));
  const toggle = h("button", { "aria-expanded": "false" }, "Dates, ad, as of…");
  toggle.addEventListener("click", () => {
    panel.hidden = !panel.hidden;
    toggle.ariaExpanded = String(!panel.hidden);
  });
  return [
    h(
      "div",
      { class: "actions" },
      segments("Range", ranges),
      segments(
        "Step",
        steps.offered.map((step) => ({
          label: `By ${step}`,
          address: changed(visit, { step }),
          chosen: step === steps.chosen,
        })),
      ),
      toggle,
    ),
    panel,
  ];
}

/** @param {Visit} visit */
function filterForm(visit) {
  const { query } = visit;
  const fields = [
    timeField("From", "from", query.from),
    timeField("To", "to", query.to),
    idField("Only this ad", "ad", { value: query.ad }),
    timeField("As of the watermark", "as_of", query.as_of, { step: 0.001 }),
  ];
  return form("Show", fields, (values) => {
    if (!values.from !== !values.to) throw new Error("Give both ends of the range, or neither.");
    const changes = {
      from: typedTime(values.from),
      to: typedTime(values.to),
      ad: values.ad,
      as_of: typedTime(values.as_of),
    };
    // Throws if the range can't be drawn, while the form is still there to say so.
    stepsOf({ ...query, ...changes });
    go(changed(visit, changes));
  });
}
