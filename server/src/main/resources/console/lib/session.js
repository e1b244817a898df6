// @ts-check
import { get } from "./api.js";

/** @type {{identity: Api.Identity, billing: Api.Billing, offsets: Api.Offset[]} | undefined} */
let current;

/** Learns who holds the token, and the cluster's billing settings, which never change. */
export async function openSession() {
  /** @type {[Api.Identity, Api.Status, {offsets: Api.Offset[]}]} */
  const [identity, status, zone] = await Promise.all([get("/v1/whoami"), get("/v1/status"), get("/v1/zone")]);
  current = { identity, billing: status.billing, offsets: zone.offsets };
  followAddress();
}

/** An agency sees one of its advertisers at a time: that of the address, or else the one before. Says whether that is another now. */
export function followAddress() {
  const { identity } = session();
  const wanted = /^#\/advertisers\/(\d+)/.exec(location.hash)?.[1] ?? sessionStorage.getItem("advertiser");
  if (!wanted || !(identity.advertiser_ids?.length > 1 && identity.advertiser_ids.includes(wanted))) return false;
  const isAnother = wanted !== identity.advertiser_id;
  identity.advertiser_id = wanted;
  sessionStorage.setItem("advertiser", wanted);
  return isAnother;
}

export function isStaff() {
  return current !== undefined && current.identity.role !== "advertiser";
}

export function session() {
  if (!current) throw new Error("nobody is signed in");
  return current;
}

/**
 * Whether to offer something. The node checks each request for itself.
 * @param {Api.Role[]} roles besides operators
 */
export function may(...roles) {
  const { role } = session().identity;
  return role === "operator" || roles.includes(role);
}
