// @ts-check
import { h } from "../lib/dom.js";

const KEY = "clickledger.theme";
const THEMES = { system: "Auto", light: "Light", dark: "Dark" };

/** The style sheets follow by themselves. The event is for charts, which must be drawn again. */
export function applyTheme() {
  document.documentElement.dataset.theme = localStorage.getItem(KEY) ?? "system";
  dispatchEvent(new Event("themechange"));
}

export function themePicker() {
  const picker = h(
    "select",
    { name: "theme", "aria-label": "Theme" },
    Object.entries(THEMES).map(([value, label]) =>
      h("option", { value, selected: value === localStorage.getItem(KEY) }, label),
    ),
  );
  picker.addEventListener("change", () => {
    localStorage.setItem(KEY, picker.value);
    applyTheme();
  });
  return picker;
}
