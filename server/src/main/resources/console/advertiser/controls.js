// @ts-check
import { changed, go } from "../lib/address.js";
import { h } from "../lib/dom.js";
import { form, idField } from "../ui/forms.js";
import { segments } from "../ui/parts.js";
import { timeField } from "../ui/time-field.js";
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
  const from = timeField("From", "from", query.from);
  const to = timeField("To", "to", query.to);
  const asOf = timeField("As of the watermark", "as_of", query.as_of, { step: 0.001 });
  const fields = [from.element, to.element, idField("Only this ad", "ad", { value: query.ad }), asOf.element];
  return form("Show", fields, (values) => {
    if (!values.from !== !values.to) throw new Error("Give both ends of the range, or neither.");
    const changes = { from: from.time(), to: to.time(), ad: values.ad, as_of: asOf.time() };
    // Throws if the range can't be drawn, while the form is still there to say so.
    stepsOf({ ...query, ...changes });
    go(changed(visit, changes));
  });
}
