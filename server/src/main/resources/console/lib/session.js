// @ts-check
import { get } from "./api.js";

/** @type {{identity: Api.Identity, billing: Api.Billing} | undefined} */
let current;

/** Learns who holds the token, and the cluster's billing settings, which never change. */
export async function openSession() {
  /** @type {[Api.Identity, Api.Status]} */
  const [identity, status] = await Promise.all([get("/v1/whoami"), get("/v1/status")]);
  current = { identity, billing: status.billing };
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
