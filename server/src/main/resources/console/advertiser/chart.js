// @ts-check
import uPlot from "/console/vendor/uplot.js";
import { go } from "../lib/address.js";
import { fill, h } from "../lib/dom.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { session } from "../lib/session.js";
import { formatDay, formatMinute, formatMonth, wallClock } from "../lib/time.js";
import { badge, muted } from "../ui/parts.js";
import { FONT_FAMILY, colour, drawRevised, drawUnknown } from "./marks.js";

/** @import { Slot } from "./range.js" */
/** @typedef {{colour: string, value: (totals: Api.Totals) => number}} Bars */

const SHORT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const WHOLE_STEPS = Array.from({ length: 16 }, (_, power) => [1, 2, 5].map((factor) => factor * 10 ** power)).flat();

/** Gross is drawn first, so what shows of it above the billable clicks is the voided ones. @type {Bars[]} */
const CLICKS = [
  { colour: "voided", value: (totals) => totals.clicks + totals.voided },
  { colour: "billable", value: (totals) => totals.clicks },
];
/** Floating point sets only the height of a bar. The figures in words come from the exact totals. @type {Bars[]} */
const SPEND = [{ colour: "spend", value: (totals) => Number(totals.cost_micros) / 1e6 }];

/** Clicks and spend over one time axis, with the exact figures of the step under the pointer or the keyboard's cursor. */
export class Chart {
  /** @type {Slot[]} */
  #slots = [];
  #watermarkMs = 0;
  /** @type {number | null} */
  #index = null;
  #readout = h("p", { class: "readout", "aria-live": "polite" });
  /** @type {{plot: uPlot, bars: Bars[]}[]} */
  #plots = [];
  #step;
  #addressOf;

  /**
   * @param {Api.Step} step
   * @param {(slot: Slot) => string} addressOf where choosing a bar leads
   * @param {AbortSignal} signal
   */
  constructor(step, addressOf, signal) {
    this.#step = step;
    this.#addressOf = addressOf;
    const label = "Chart of clicks and spend. The arrow keys move between bars, and Enter opens one.";
    const area = h("div", { class: "plots", tabindex: 0, role: "group", "aria-label": label });
    area.append(h("h3", {}, "Clicks"));
    this.#addPlot(area, CLICKS, 230);
    area.append(h("h3", {}, inCurrency("Spend")));
    this.#addPlot(area, SPEND, 140);
    area.addEventListener("keydown", (event) => this.#onKey(event));
    this.element = h("div", { class: "chart" }, h("div", { class: "chart-top" }, legend(), this.#readout), area);

    const resizing = new ResizeObserver(() =>
      this.#plots.forEach(({ plot }) => plot.setSize({ width: area.clientWidth, height: plot.height })),
    );
    resizing.observe(area);
    addEventListener("themechange", () => this.#plots.forEach(({ plot }) => plot.redraw()), { signal });
    signal.addEventListener("abort", () => {
      resizing.disconnect();
      this.#plots.forEach(({ plot }) => plot.destroy());
    });
  }

  /**
   * @param {Slot[]} slots
   * @param {number} watermarkMs
   */
  show(slots, watermarkMs) {
    this.#slots = slots;
    this.#watermarkMs = watermarkMs;
    const middles = slots.map((slot) => (slot.startMs + slot.endMs) / 2);
    for (const { plot, bars } of this.#plots) {
      plot.setData([middles, ...bars.map(({ value }) => slots.map((slot) => slot.totals && value(slot.totals)))]);
    }
    this.#point(this.#index);
  }

  /**
   * @param {HTMLElement} area
   * @param {Bars[]} bars
   * @param {number} height
   */
  #addPlot(area, bars, height) {
    const axis = { stroke: () => colour("muted"), font: `11px ${FONT_FAMILY}`, ticks: { show: false } };
    const paths = uPlot.paths.bars?.({ size: [0.8, Infinity, 1] });
    /** @type {uPlot.Options} */
    const options = {
      width: 600,
      height,
      ms: 1,
      padding: [20, 16, 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { x: false, y: false }, sync: { key: "dashboard" } },
      tzDate: (ms) => new Date(wallClock(ms)),
      scales: {
        x: { range: () => [this.#slots[0]?.startMs ?? null, this.#slots.at(-1)?.endMs ?? null] },
        y: { range: (_plot, _min, max) => [0, max > 0 ? max * 1.08 : 1] },
      },
      axes: [
        {
          ...axis,
          size: 30,
          gap: 11,
          space: 70,
          grid: { show: false },
          values: (_plot, times) => times.map(tickLabel),
        },
        {
          ...axis,
          size: 48,
          space: 28,
          ...(bars === CLICKS && { incrs: WHOLE_STEPS }),
          grid: { stroke: () => colour("line"), width: 1 },
          values: (_plot, values) => values.map(SHORT.format),
        },
      ],
      series: [
        {},
        ...bars.map((bar) => ({ paths, width: 0, fill: () => colour(bar.colour), points: { show: false } })),
      ],
      hooks: {
        draw: [(plot) => drawRevised(plot, this.#slots), (plot) => drawUnknown(plot, this.#watermarkMs)],
        setCursor: [(plot) => bars === CLICKS && this.#point(plot.cursor.idx ?? null)],
      },
    };
    const plot = new uPlot(options, [[], ...bars.map(() => [])], area);
    plot.over.addEventListener("click", () => this.#open());
    this.#plots.push({ plot, bars });
  }

  /** @param {number | null} index */
  #point(index) {
    this.#index = index;
    const slot = this.#slots[index ?? -1];
    const words = h(
      "span",
      {},
      slot ? describeSlot(slot, this.#step) : muted("Point at a bar for its figures, and choose it to look closer."),
    );
    if (words.textContent !== this.#readout.textContent) fill(this.#readout, words);
  }

  #open() {
    const slot = this.#slots[this.#index ?? -1];
    if (slot?.totals) go(this.#addressOf(slot));
  }

  /** @param {KeyboardEvent} event */
  #onKey(event) {
    if (event.key === "Enter") return this.#open();
    const last = this.#slots.length - 1;
    const newest = this.#slots.findLastIndex((slot) => slot.totals);
    const [before, after] = this.#index === null ? [newest, newest] : [this.#index - 1, this.#index + 1];
    const wanted = { ArrowLeft: before, ArrowRight: after, Home: 0, End: last }[event.key];
    if (wanted === undefined || event.altKey) return;
    event.preventDefault();
    const index = Math.min(Math.max(wanted, 0), last);
    for (const { plot } of this.#plots) plot.setCursor({ left: plot.valToPos(plot.data[0][index], "x"), top: 1 });
    this.#point(index);
  }
}

/**
 * @param {Slot} slot
 * @param {Api.Step} step
 */
export function slotName(slot, step) {
  return { minute: formatMinute, hour: formatMinute, day: formatDay, month: formatMonth }[step](slot.startMs);
}

/** @param {Slot} slot */
export function slotBadges(slot) {
  return [
    slot.isPart && badge("in part"),
    slot.revised && badge("revised", "warn"),
    !slot.complete && badge("still counting"),
  ];
}

/**
 * @param {Slot} slot
 * @param {Api.Step} step
 */
function describeSlot(slot, step) {
  const name = h("strong", {}, slotName(slot, step));
  if (!slot.totals) return [name, " · not known yet"];
  const { clicks, voided, cost_micros } = slot.totals;
  return [
    name,
    ` · ${count(clicks)} billable · ${count(voided)} voided · `,
    money(cost_micros),
    ` ${session().billing.currency} `,
    slotBadges(slot),
  ];
}

/** @param {number} ms */
function tickLabel(ms) {
  const reading = wallClock(ms);
  const time = reading.slice(11, reading.slice(17, 19) === "00" ? 16 : 19);
  return time === "00:00" ? reading.slice(5, 10) : time;
}

function legend() {
  const keys = { billable: "Billable", voided: "Voided", revised: "Revised", unknown: "After the watermark" };
  return h(
    "ul",
    { class: "legend" },
    Object.entries(keys).map(([key, label]) => h("li", { class: key }, label)),
  );
}
