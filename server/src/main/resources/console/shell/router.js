// @ts-check
import { campaignPage, campaignsPage } from "../advertiser/campaigns.js";
import { dashboardPage } from "../advertiser/dashboard.js";
import { findAdvertiserPage } from "../advertiser/find.js";
import { clickPage } from "../explain/click.js";
import { linePage } from "../explain/line.js";
import { windowPage } from "../explain/window.js";
import { revisionPage } from "../explain/revision.js";
import { creditsPage } from "../finance/credits.js";
import { invoicePage, invoicesPage } from "../finance/invoice.js";
import { periodPage } from "../finance/period.js";
import { periodsPage } from "../finance/periods.js";
import { statementPage } from "../finance/statement.js";
import { newRulePage } from "../fraud/new-rule.js";
import { rulePage, rulesPage } from "../fraud/rules.js";
import { fill } from "../lib/dom.js";
import { may, session } from "../lib/session.js";
import { clusterPage } from "../operator/cluster.js";
import { describe } from "../ui/errors.js";
import { heading } from "../ui/parts.js";
import { markSection, sections } from "./frame.js";

const NEXT_STEP = "Check the address, or choose a section above.";

/**
 * Each page's path, in which `*` is a variable, and the roles that may see it besides operators.
 * @type {[path: string, page: (visit: Visit) => Content, ...roles: Api.Role[]][]}
 */
const PAGES = [
  ["/advertisers", findAdvertiserPage, "finance", "fraud"],
  ["/advertisers/*", dashboardPage, "advertiser", "finance", "fraud"],
  ["/advertisers/*/campaigns", campaignsPage, "advertiser", "finance"],
  ["/advertisers/*/campaigns/*", campaignPage, "advertiser", "finance"],
  ["/advertisers/*/invoices", invoicesPage, "advertiser", "finance"],
  ["/advertisers/*/statements/*", statementPage, "advertiser", "finance"],
  ["/advertisers/*/invoices/*", invoicePage, "advertiser", "finance"],
  ["/advertisers/*/invoices/*/ads/*/days/*", linePage, "advertiser", "finance"],
  ["/advertisers/*/ads/*/windows/*", windowPage, "advertiser", "finance", "fraud"],
  ["/advertisers/*/entries/*", revisionPage, "advertiser", "finance", "fraud"],
  ["/rules", rulesPage, "fraud", "finance"],
  ["/rules/new", newRulePage, "fraud"],
  ["/rules/*", rulePage, "fraud", "finance"],
  ["/clicks", clickPage, "finance", "fraud"],
  ["/periods", periodsPage, "finance", "fraud"],
  ["/periods/*", periodPage, "finance", "fraud"],
  ["/credits", creditsPage, "advertiser", "finance", "credits"],
  ["/cluster", clusterPage],
];

/**
 * Shows the page that the address names, now and whenever it changes.
 * @param {HTMLElement} main
 * @param {AbortSignal} signal
 */
export function showPages(main, signal) {
  let leaving = new AbortController();
  let shownPath = "";

  function show() {
    if (location.hash.length <= "#/".length) history.replaceState(null, "", sections()[0]?.address);
    const [path, search] = location.hash.slice(1).split("?");
    const query = Object.fromEntries(new URLSearchParams(search));
    leaving.abort();
    leaving = new AbortController();
    fill(main, render({ path, values: [], query, signal: AbortSignal.any([signal, leaving.signal]) }));
    markSection(path);
    const title = main.querySelector("h1");
    document.title = `${title?.textContent} · clickledger`;
    if (path !== shownPath || !main.contains(document.activeElement)) {
      title?.focus({ preventScroll: true });
      scrollTo(0, 0);
    }
    shownPath = path;
  }

  addEventListener("hashchange", show, { signal });
  show();
}

/** @param {Visit} visit */
function render(visit) {
  const { role } = session().identity;
  if (sections().length === 0)
    return heading("Nothing to show", { about: `A token with the role ${role} can't read any figures.` });
  for (const [pattern, page, ...roles] of PAGES) {
    const match = new RegExp(`^${pattern.replaceAll("*", "([^/]+)")}$`).exec(visit.path);
    if (!match) continue;
    if (!may(...roles)) return heading("Not for this token", { about: `The role ${role} may not see this page.` });
    try {
      return page({ ...visit, values: match.slice(1).map(decodeURIComponent) });
    } catch (error) {
      // The browser's own words, such as "URI malformed", help nobody.
      const isDamaged = error instanceof URIError || error instanceof RangeError;
      const why = isDamaged ? "Part of it is damaged or missing." : describe(error);
      return heading("This address can't be read", { about: `${why} ${NEXT_STEP}` });
    }
  }
  return heading("No such page", { about: NEXT_STEP });
}
