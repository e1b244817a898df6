// @ts-check
import { ApiError, token } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { openSession } from "../lib/session.js";
import { field, form } from "../ui/forms.js";
import { note, notice } from "../ui/parts.js";
import { brand } from "./frame.js";

/**
 * @param {() => void} onSignedIn
 * @param {string} [why] the reader has to sign in again
 */
export function signInPage(onSignedIn, why) {
  const secret = field("Access token", "token", {
    type: "password",
    required: true,
    pattern: "\\s*[!-~]+\\s*",
    title: "The token as it was given to you",
  });
  return h(
    "main",
    { class: "sign-in" },
    h(
      "div",
      { class: "card stack" },
      brand(),
      h("h1", {}, "Sign in"),
      why && notice("warn", why),
      form("Sign in", secret, async (values) => {
        await signIn(values.token.trim());
        onSignedIn();
      }),
      note(
        "The token is kept in this tab until you sign out or close it. An operator makes one with ",
        h("code", {}, "clickledger token create"),
        ".",
      ),
    ),
  );
}

/** @param {string} secret */
async function signIn(secret) {
  token.set(secret);
  try {
    await openSession();
  } catch (error) {
    token.forget();
    if (!(error instanceof ApiError) || error.status !== 401) throw error;
    throw new Error(
      error.message.includes("expired") ? "This token has expired." : "This token is unknown or revoked.",
    );
  }
}
