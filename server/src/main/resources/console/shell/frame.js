// @ts-check
import { go, href, path } from "../lib/address.js";
import { h } from "../lib/dom.js";
import { may, session } from "../lib/session.js";
import { themePicker } from "./theme.js";

/** @typedef {{name: string, address: string}} Section */

export function brand() {
  return h("span", { class: "brand" }, h("img", { src: "/console/style/mark.svg", alt: "" }), "clickledger");
}

/**
 * What the reader's role can use. The first is their home.
 * @returns {Section[]}
 */
export function sections() {
  const advertiser = session().identity.advertiser_id;
  if (advertiser) {
    return [
      { name: "Dashboard", address: href(path`/advertisers/${advertiser}`) },
      { name: "Campaigns", address: href(path`/advertisers/${advertiser}/campaigns`) },
      { name: "Invoices", address: href(path`/advertisers/${advertiser}/invoices`) },
      { name: "Credits", address: href("/credits") },
    ];
  }
  return [
    may() && { name: "Cluster", address: href("/cluster") },
    may("finance", "fraud") && { name: "Periods", address: href("/periods") },
    may("finance", "fraud") && { name: "Advertisers", address: href("/advertisers") },
    may("finance", "fraud") && { name: "Clicks", address: href("/clicks") },
    may("finance", "fraud") && { name: "Fraud", address: href("/rules") },
    may("finance", "credits") && { name: "Credits", address: href("/credits") },
  ].filter((section) => section !== false);
}

/**
 * What surrounds every page.
 * @param {HTMLElement} main
 * @param {() => void} signOut
 */
export function frame(main, signOut) {
  const { identity, billing } = session();
  const role = identity.advertiser_id ? `advertiser ${identity.advertiser_id}` : identity.role;
  return [
    h("button", { class: "skip", click: () => main.querySelector("h1")?.focus() }, "Skip to content"),
    h(
      "header",
      { class: "top" },
      brand(),
      h(
        "nav",
        { "aria-label": "Main" },
        sections().map((section) => h("a", { href: section.address }, section.name)),
      ),
      h(
        "div",
        { class: "account" },
        identity.advertiser_ids?.length > 1 && advertiserChoice(),
        h("span", { class: "who" }, h("strong", {}, identity.name), h("span", { class: "muted" }, role)),
        themePicker(),
        h("button", { click: signOut }, "Sign out"),
      ),
    ),
    main,
    h(
      "footer",
      { class: "muted" },
      `Times are in ${billing.zone}, the billing zone. Amounts are in ${billing.currency}, exact to the micro.`,
    ),
  ];
}

/**
 * Marks the section whose address is the longest start of the page's.
 * @param {string} pagePath
 */
export function markSection(pagePath) {
  const links = [...document.querySelectorAll(".top nav a")];
  const current = links.findLast((link) => href(pagePath).startsWith(link.getAttribute("href") ?? ""));
  links.forEach((link) => (link.ariaCurrent = link === current ? "page" : null));
}

function advertiserChoice() {
  const { advertiser_id, advertiser_ids } = session().identity;
  const options = advertiser_ids.map((id) => h("option", { value: id, selected: id === advertiser_id }, id));
  const choice = h("select", { name: "advertiser", "aria-label": "Advertiser" }, options);
  choice.addEventListener("change", () => go(href(path`/advertisers/${choice.value}`)));
  return choice;
}
