// The browser of tuples. What it shows is from one moment, so it says when that was.
import { ask, byId, cell, clock, element, fillTable, pathOf } from "./page.js";

const PAGE_SIZE = 20;
// A page of tuples takes a snapshot of every partition, which a large space must be asked for.
const MOST_PARTITIONS_READ_UNASKED = 64;
const BRIEF_LENGTH = 20;
const HINT_LENGTH = 1000;

let program = null;
let counts = {};
let latestRead = null;
/** What is on show: when it was read, how to go on from it, and how to read it again if short. */
let shown = null;

const chosenType = () => program.types.find((type) => type.name === byId("type").value);
const isSmall = () => program.partitions <= MOST_PARTITIONS_READ_UNASKED;

/** Arrays and records would crowd out the other fields, so the pointer shows more of them. */
function fieldCell(value) {
  if (typeof value !== "object" || JSON.isRawJSON?.(value)) return cell(value);
  const brief = element("nobr", cell(value, BRIEF_LENGTH));
  brief.title = cell(value, HINT_LENGTH);
  return brief;
}

function showAge() {
  const seconds = shown && Math.round((Date.now() - shown.at) / 1000);
  byId("tuples-age").textContent = shown
    ? `${shown.note}as of ${clock(shown.at)}, ${seconds} s ago`
    : "";
}

function clear(words) {
  latestRead = null;
  shown = null;
  fillTable(byId("tuples"), [], [], words);
  byId("next").hidden = true;
  showAge();
}

function templateUrl(verb) {
  const filled = [...new FormData(byId("browse"))].filter(([, value]) => value !== "");
  const path = `${pathOf(program.name)}/tuples/${encodeURIComponent(chosenType().name)}${verb}`;
  return (name, value) => `${path}?${new URLSearchParams([...filled, [name, value]])}`;
}

/** Shows a reply, unless another has been asked for meanwhile. */
async function load(url, describe) {
  const names = chosenType().fields.map((field) => field.name);
  const values = (tuple) => names.map((name) => fieldCell(tuple[name]));
  const then = { at: Date.now(), count: counts[chosenType().name], note: "" };
  const read = ask(url).catch((error) => error);
  latestRead = read;
  const reply = await read;
  if (read !== latestRead) return;
  if (reply instanceof Error) return clear(reply.message);
  shown = { ...then, ...describe(reply, values) };
  fillTable(byId("tuples"), [...names, ...(shown.more ?? [])], shown.rows, "No tuple matches.");
  byId("next").hidden = !shown.next;
  showAge();
}

function read(url, isFirstPage) {
  return load(url, (page, values) => ({
    rows: page.tuples.map(values),
    next: page.next && (() => read(page.next, false)),
    again: isFirstPage && !page.next && (() => read(url, true)),
  }));
}

/** Explanations have no cursor, so a later page is the end of a longer list. */
function explain(url, first) {
  const end = first + PAGE_SIZE;
  return load(url("max_tuples", end + 1), ({ tuples }, values) => ({
    more: ["why"],
    rows: tuples.slice(first, end).map((each) => [...values(each.tuple), each.reasons.join("; ")]),
    note: tuples.length > end ? `${first + 1} to ${end} of more, ` : "",
    next: tuples.length > end && (() => explain(url, end)),
  }));
}

function start(reading) {
  clear("Reading…");
  reading();
}

const readFirstPage = () => start(() => read(templateUrl("")("page_size", PAGE_SIZE), true));

function chooseType() {
  const inputs = chosenType().fields.map((field) =>
    Object.assign(element("input"), {
      name: field.name,
      placeholder: field.name,
      ariaLabel: field.name,
      title: field.type,
    }),
  );
  byId("filters").replaceChildren(...inputs);
  if (isSmall()) readFirstPage();
  else clear("Press Read. With the key filled in, it asks only that key's partition.");
}

/** Hears each refresh. A short list is read again when its type's count has changed. */
export function followTuples(latest, tuples, isNewProgram) {
  program = latest;
  counts = tuples;
  if (isNewProgram) {
    byId("type").replaceChildren(...program.types.map((type) => element("option", type.name)));
    const filled = program.types.findIndex((type) => counts[type.name] > 0);
    byId("type").selectedIndex = Math.max(0, filled);
    chooseType();
  } else if (shown?.again && isSmall() && shown.count !== counts[chosenType().name]) {
    const { again } = shown;
    shown.again = null;
    again();
  }
}

byId("type").onchange = chooseType;
byId("explain").onclick = () => start(() => explain(templateUrl("/explain"), 0));
byId("next").onclick = () => start(shown.next);
byId("browse").onsubmit = (event) => {
  event.preventDefault();
  readFirstPage();
};
setInterval(showAge, 1000);
