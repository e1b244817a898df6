// @ts-check

/**
 * A template tag that escapes the values put into a path.
 * @param {TemplateStringsArray} parts
 * @param {(string | number)[]} values
 */
export function path(parts, ...values) {
  return String.raw({ raw: parts }, ...values.map(encodeURIComponent));
}

/**
 * @param {string} base
 * @param {Query} query
 */
export function withQuery(base, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value != null && value !== "");
  const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
  return search ? `${base}?${search}` : base;
}

/**
 * The address of a page of the console.
 * @param {string} page
 * @param {Query} [query]
 */
export function href(page, query) {
  return `#${withQuery(page, query)}`;
}

/**
 * The address of the same page with some parameters changed.
 * @param {Visit} visit
 * @param {Query} changes
 */
export function changed(visit, changes) {
  return href(visit.path, { ...visit.query, ...changes });
}

/**
 * Shows a page, afresh if it is already showing.
 * @param {string} address
 */
export function go(address) {
  if (location.hash === address) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = address;
}
