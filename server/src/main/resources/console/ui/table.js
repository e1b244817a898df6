// @ts-check
import { changed } from "../lib/address.js";
import { get } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { action } from "./forms.js";
import { loaded } from "./loading.js";
import { empty } from "./parts.js";

export const PAGE_ROWS = 50;

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} whenEmpty
 */
export function table(columns, rows, whenEmpty = "None.") {
  if (rows.length === 0) return empty(whenEmpty);
  return h(
    "div",
    { class: "scroller" },
    h(
      "table",
      {},
      h(
        "thead",
        {},
        h(
          "tr",
          {},
          columns.map((column) => h("th", { scope: "col", class: column.kind }, column.title)),
        ),
      ),
      h(
        "tbody",
        {},
        rows.map((row) =>
          h(
            "tr",
            { tabindex: -1 },
            columns.map((column) => h("td", { class: column.kind, "data-title": column.title }, column.cell(row))),
          ),
        ),
      ),
    ),
  );
}

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => Content} cell
 * @returns {Column<Row>}
 */
export function numberColumn(title, cell) {
  return { title, cell, kind: "number" };
}

/**
 * @param {string} costTitle
 * @returns {Column<Api.Totals>[]}
 */
export function totalsColumns(costTitle = "Spend") {
  return [
    numberColumn("Gross", (row) => count(row.clicks + row.voided)),
    numberColumn("Voided", (row) => count(row.voided)),
    numberColumn("Billable", (row) => count(row.clicks)),
    numberColumn(inCurrency(costTitle), (row) => money(row.cost_micros)),
  ];
}

/**
 * @template Row
 * @typedef {{path: string, query?: Query, field: string, columns: Column<Row>[], whenEmpty: string, hasFullPages?: boolean}} List
 */

/**
 * One of the API's lists, a page at a time.
 * @template Row
 * @param {AbortSignal} signal
 * @param {List<Row>} list
 * @param {number | null} refreshMs for a list that changes: how often to read the pages that are shown again
 */
export function pagedTable(signal, list, refreshMs = null) {
  let pages = 1;
  async function load() {
    const all = await getPage(signal, list);
    for (let read = 1; read < pages && all.next_cursor; read++) {
      const page = await getPage(signal, list, all.next_cursor);
      all[list.field].push(...page[list.field]);
      all.next_cursor = page.next_cursor;
    }
    return all;
  }
  return loaded(
    signal,
    load,
    (first) => growingTable(signal, list, first, () => pages++),
    () => refreshMs,
  );
}

/**
 * The next page that has rows, or the last. A search of the archive may give empty ones on its way.
 * @template Row
 * @param {AbortSignal} signal
 * @param {List<Row>} list
 * @param {string} [cursor]
 * @returns {Promise<any>}
 */
export async function getPage(signal, list, cursor) {
  const page = await get(list.path, { ...list.query, limit: PAGE_ROWS, cursor }, signal);
  // An invoice's cursor goes on for its credits after its lines have ended.
  if (list.hasFullPages && page[list.field].length < PAGE_ROWS) page.next_cursor = null;
  return page[list.field].length === 0 && page.next_cursor ? getPage(signal, list, page.next_cursor) : page;
}

/**
 * A list whose first page is at hand.
 * @template Row
 * @param {AbortSignal} signal
 * @param {List<Row>} list
 * @param {Record<string, any>} first
 * @param {() => void} [onMore] hears that another page is wanted
 */
export function growingTable(signal, list, first, onMore) {
  const element = h("div", { class: "stack" });
  /** @type {Row[]} */
  const rows = [];
  /** @param {Record<string, any>} page */
  function add(page) {
    rows.push(...page[list.field]);
    const more =
      page.next_cursor &&
      moreButton(
        "Show more",
        () => element,
        async () => {
          onMore?.();
          add(await getPage(signal, list, page.next_cursor));
        },
      );
    fill(element, table(list.columns, rows, list.whenEmpty), more);
  }
  add(first);
  return element;
}

/**
 * Shows all rows of a card without leaving the page, and notes that in its address.
 * @param {Visit} visit
 * @param {string} label
 * @param {string} title the card's
 * @param {() => void | Promise<void>} drawAgain
 */
export function allRowsButton(visit, label, title, drawAgain) {
  return moreButton(
    label,
    () => document.querySelector(`section[aria-label="${title}"]`),
    () => {
      visit.query.rows = "all";
      history.replaceState(null, "", changed(visit, {}));
      return drawAgain();
    },
  );
}

/**
 * Hands the focus on to the first new row, which stands where the button stood.
 * @param {string} label
 * @param {() => Element | null} holder of the table, which growing may replace
 * @param {() => void | Promise<void>} grow
 */
function moreButton(label, holder, grow) {
  const rows = () => holder()?.querySelector("tbody")?.rows ?? [];
  return action(label, async () => {
    const shown = rows().length;
    await grow();
    const hasMovedOn = document.activeElement !== document.body && !holder()?.contains(document.activeElement);
    const row = rows()[shown];
    if (!row || hasMovedOn) return;
    (row.cells[0].querySelector("a") ?? row).focus({ preventScroll: true });
    row.scrollIntoView({ block: "nearest" });
  });
}
