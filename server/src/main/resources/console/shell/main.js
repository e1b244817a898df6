// @ts-check
import { ApiError, token } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { followAddress, openSession } from "../lib/session.js";
import { loaded } from "../ui/loading.js";
import { frame } from "./frame.js";
import { showPages } from "./router.js";
import { signInPage } from "./sign-in.js";
import { applyTheme } from "./theme.js";

/** Ends all that the screen before this one still does. */
let screen = new AbortController();

function nextScreen() {
  screen.abort();
  screen = new AbortController();
  return screen.signal;
}

/** @param {string} [why] */
function showSignIn(why) {
  nextScreen();
  token.forget();
  document.title = "Sign in · clickledger";
  fill(document.body, signInPage(showConsole, why));
  document.querySelector("input")?.focus();
}

function showConsole() {
  const signal = nextScreen();
  const main = h("main");
  addEventListener("unauthorized", () => showSignIn("Your token is no longer valid."), { signal });
  addEventListener("hashchange", () => followAddress() && showConsole(), { signal });
  fill(document.body, frame(main, signOut));
  showPages(main, signal);
}

/** Takes the signed token of a portal's link out of the address, and says whether there was one. */
function takeLinkedToken() {
  const [path, search] = location.hash.split("?");
  const query = new URLSearchParams(search);
  const linked = query.get("token");
  if (!linked || !/^[\w-]+\.[\w-]+\.[\w-]+$/.test(linked)) return false;
  query.delete("token");
  history.replaceState(null, "", query.size ? `${path}?${query}` : path);
  token.set(linked);
  return true;
}

function signOut() {
  history.replaceState(null, "", location.pathname);
  showSignIn();
}

/** After a reload. A node that is out of reach is no reason to lose the token. */
function resume() {
  const open = () =>
    openSession().then(showConsole, (error) => {
      if (!(error instanceof ApiError) || error.status !== 401) throw error;
      showSignIn("Your token is no longer valid.");
    });
  fill(
    document.body,
    h(
      "main",
      {},
      loaded(screen.signal, open, () => null),
    ),
  );
}

applyTheme();
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", applyTheme);
addEventListener("hashchange", () => {
  if (!takeLinkedToken()) return;
  nextScreen();
  resume();
});
if (takeLinkedToken() || token.get()) resume();
else showSignIn();
