// What the dashboard's parts share: requests, numbers and tables.
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const CELL_LENGTH = 160;
// Longer than the server tries before it gives up, even for a survey of a thousand nodes.
const PATIENCE_MS = 45_000;

export const byId = (id) => document.getElementById(id);
export const pathOf = (space) => `/v1/spaces/${encodeURIComponent(space)}`;
export const clock = (millis) => new Date(millis).toLocaleTimeString("en-GB");

export function cell(value, most = CELL_LENGTH) {
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return text.length > most ? `${text.slice(0, most)}…` : text;
}

export const count = (value) => (Number.isNaN(value) ? "…" : compact.format(Math.round(value)));

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** Keeps the digits of an integer that a JavaScript number cannot hold. */
function exactly(_, value, context) {
  const rounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return rounded && context ? JSON.rawJSON(context.source) : value;
}

export async function ask(url, method = "GET", patienceMs = PATIENCE_MS) {
  const response = await fetch(url, { method, signal: AbortSignal.timeout(patienceMs) }).catch(() =>
    Promise.reject(new Error("The node that serves this page does not answer.")),
  );
  const reply = JSON.parse(await response.text(), exactly);
  if (!response.ok) throw new Error(reply.message);
  return reply;
}

export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** Leaves what has not changed alone, so that a refresh does not swallow a click or a selection. */
export function show(parent, children) {
  const same =
    children.length === parent.children.length &&
    children.every((child, i) => child.isEqualNode(parent.children[i]));
  if (!same) parent.replaceChildren(...children);
}

export function fillTable(table, headings, rows, ifEmpty = "") {
  const row = (tag, cells) => element("tr", ...cells.map((cell) => element(tag, cell)));
  show(
    table,
    rows.length
      ? [row("th", headings), ...rows.map((cells) => row("td", cells))]
      : [row("th", [ifEmpty])],
  );
}
