// @ts-check
// What is drawn on a chart besides its bars.
import uPlot from "/console/vendor/uplot.js";
import { h } from "../lib/dom.js";

/** @import { Slot } from "./range.js" */

export const FONT_FAMILY = "Inter, system-ui, sans-serif";

/**
 * A colour of the style sheet in the current theme, in a form that a canvas takes.
 * @param {string} name
 */
export function colour(name) {
  const probe = document.body.appendChild(h("span"));
  probe.style.color = `var(--${name})`;
  const resolved = getComputedStyle(probe).color;
  probe.remove();
  return resolved;
}

/**
 * Hatches all that lies after the watermark, so that it can't be taken for zero.
 * @param {uPlot} plot
 * @param {number} watermarkMs
 */
export function drawUnknown(plot, watermarkMs) {
  const { ctx, bbox: box } = plot;
  const ratio = uPlot.pxRatio;
  const [right, bottom] = [box.left + box.width, box.top + box.height];
  const watermarkX = plot.valToPos(watermarkMs, "x", true);
  if (watermarkX >= right) return;
  const left = Math.max(watermarkX, box.left);
  ctx.save();
  ctx.beginPath();
  ctx.rect(left, box.top, right - left, box.height);
  ctx.clip();
  ctx.beginPath();
  for (let x = left - box.height; x < right; x += 7 * ratio) {
    ctx.moveTo(x, bottom);
    ctx.lineTo(x + box.height, box.top);
  }
  ctx.lineWidth = ratio;
  ctx.strokeStyle = colour("hatch");
  ctx.stroke();
  ctx.restore();

  ctx.save();
  ctx.fillStyle = colour("text");
  if (watermarkX >= box.left) ctx.fillRect(left - ratio, box.top - 4 * ratio, 1.5 * ratio, box.height + 4 * ratio);
  ctx.font = `${11 * ratio}px ${FONT_FAMILY}`;
  ctx.textAlign = "right";
  ctx.textBaseline = "bottom";
  ctx.fillStyle = colour("muted");
  ctx.fillText("not known yet", right, box.top - 5 * ratio);
  ctx.restore();
}

/**
 * Underlines the steps that have been revised.
 * @param {uPlot} plot
 * @param {Slot[]} slots
 */
export function drawRevised(plot, slots) {
  const { ctx, bbox: box } = plot;
  const ratio = uPlot.pxRatio;
  ctx.save();
  ctx.fillStyle = colour("revised");
  for (const slot of slots.filter((slot) => slot.revised)) {
    const [left, right] = [slot.startMs, slot.endMs].map((ms) => plot.valToPos(ms, "x", true));
    const gap = (right - left) * 0.1;
    ctx.fillRect(left + gap, box.top + box.height + 3 * ratio, Math.max(right - left - 2 * gap, ratio), 3 * ratio);
  }
  ctx.restore();
}
