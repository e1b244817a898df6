// @ts-check
import { go } from "../lib/address.js";
import { form, idField } from "../ui/forms.js";
import { dashboardAddress } from "../ui/links.js";
import { card, heading } from "../ui/parts.js";

export function findAdvertiserPage() {
  const fields = [idField("Advertiser id", "advertiser", { required: true }), idField("Ad id (optional)", "ad")];
  return [
    heading("Advertisers", { about: "See an advertiser's dashboard as they see it." }),
    card(
      "Open a dashboard",
      form("Open", fields, ({ advertiser, ad }) => go(dashboardAddress(advertiser, { ad }))),
    ),
  ];
}
