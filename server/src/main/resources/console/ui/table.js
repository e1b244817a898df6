// @ts-check
import { get } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, inCurrency, money } from "../lib/numbers.js";
import { action } from "./forms.js";
import { loaded } from "./loading.js";
import { empty } from "./parts.js";

const PAGE_ROWS = 50;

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
            {},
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
 * @typedef {{path: string, query?: Query, field: string, columns: Column<Row>[], whenEmpty: string}} List
 */

/**
 * One of the API's lists, a page at a time.
 * @template Row
 * @param {AbortSignal} signal
 * @param {List<Row>} list
 */
export function pagedTable(signal, list) {
  return loaded(
    signal,
    () => getPage(signal, list),
    (first) => growingTable(signal, list, first),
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
  return page[list.field].length === 0 && page.next_cursor ? getPage(signal, list, page.next_cursor) : page;
}

/**
 * A list whose first page is at hand.
 * @template Row
 * @param {AbortSignal} signal
 * @param {List<Row>} list
 * @param {Record<string, any>} first
 */
export function growingTable(signal, list, first) {
  const element = h("div", { class: "stack" });
  /** @type {Row[]} */
  const rows = [];
  /** @param {Record<string, any>} page */
  function add(page) {
    rows.push(...page[list.field]);
    const more =
      page.next_cursor && action("Show more", async () => add(await getPage(signal, list, page.next_cursor)));
    fill(element, table(list.columns, rows, list.whenEmpty), more);
  }
  add(first);
  return element;
}
