// What the dashboard's parts share: requests, numbers and tables.
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const CELL_LENGTH = 160;
// Longer than the server tries before it gives up, even for a survey of a thousand nodes.
const PATIENCE_MS = 45_000;

export const byId = (id) => document.getElementById(id);
export const pathOf = (space) => `/v1/spaces/${encodeURIComponent(space)}`;
export const clock = (millis) => new Date(millis).toLocaleTimeString("en-GB");

export const textOf = (value) => (typeof value === "string" ? value : JSON.stringify(value));

export function cell(value, most = CELL_LENGTH) {
  const text = textOf(value);
  return text.length > most ? `${text.slice(0, most)}…` : text;
}

export const count = (value) => (Number.isNaN(value) ? "…" : compact.format(Math.round(value)));

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** A refusal's cause is its status. */
export async function ask(url, { method = "GET", patienceMs = PATIENCE_MS, reviver } = {}) {
  // A relative URL would inherit any token in the page's address, which fetch refuses.
  const target = new URL(url, location.origin);
  const response = await fetch(target, { method, signal: AbortSignal.timeout(patienceMs) }).catch(
    () => Promise.reject(new Error("The node that serves this page does not answer.")),
  );
  const reply = JSON.parse(await response.text(), reviver);
  if (!response.ok) throw new Error(reply.message, { cause: response.status });
  return reply;
}

/** Keeps the digits of a number that JavaScript would write otherwise. */
function exactly(_, value, context) {
  const differs = typeof value === "number" && context && context.source !== String(value);
  return differs ? JSON.rawJSON(context.source) : value;
}

export const askForTuples = (url) => ask(url, { reviver: exactly });

export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** A brief text, which opens on a click if there is more. */
export const expandable = (brief, whole, render = (text) => text) =>
  brief === whole ? render(brief) : element("details", element("summary", render(brief)), whole);

/** Each shown element's markup, before the user opened or pressed anything in it. */
const markupOf = new WeakMap();

/** Leaves what has not changed alone, so that a refresh does not swallow a click or a selection. */
export function show(parent, children) {
  while (parent.children.length > children.length) parent.lastElementChild.remove();
  children.forEach((child, i) => {
    const old = parent.children[i];
    markupOf.set(child, child.outerHTML);
    if (!old) parent.append(child);
    else if (markupOf.get(old) !== markupOf.get(child)) old.replaceWith(child);
  });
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
