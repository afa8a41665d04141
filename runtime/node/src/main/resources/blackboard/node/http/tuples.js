// The browser of tuples. What it shows is from one moment, so it says when that was.
import {
  askForTuples,
  byId,
  cell,
  clock,
  element,
  expandable,
  fillTable,
  pathOf,
  textOf,
} from "./page.js";

const PAGE_SIZE = 20;
// A page of tuples takes a snapshot of every partition, which a large space must be asked for.
const MOST_PARTITIONS_READ_UNASKED = 64;
const BRIEF_LENGTH = 20;
// Even a short list can take a search of a large space.
const REST_PER_READ = 10;
const RETRY_MS = 5000;

let program = null;
let latestRead = null;
/** What is on show: when it was read, and how to go on from it. */
let shown = null;
/** How to read a short list again, and from when. */
let repeat = null;

const chosenType = () => program.types.find((type) => type.name === byId("type").value);
const isSmall = () => program.partitions <= MOST_PARTITIONS_READ_UNASKED;

/** Arrays and records would crowd out the other fields, so less of them shows at first. */
function fieldCell(value) {
  return typeof value !== "object" || JSON.isRawJSON?.(value)
    ? expandable(cell(value), textOf(value))
    : expandable(cell(value, BRIEF_LENGTH), textOf(value), (text) => element("nobr", text));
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
  repeat = null;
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
async function load(url, isFirstPage, describe) {
  const names = chosenType().fields.map((field) => field.name);
  const values = (tuple) => names.map((name) => fieldCell(tuple[name]));
  const at = Date.now();
  const read = askForTuples(url).catch((error) => error);
  latestRead = read;
  repeat = null;
  const reply = await read;
  if (read !== latestRead) return;
  const again = isFirstPage && {
    due: at + REST_PER_READ * (Date.now() - at),
    run: () => load(url, true, describe),
  };
  if (reply instanceof Error) {
    clear(reply.message);
    if ([undefined, 429, 503].includes(reply.cause)) {
      repeat = again && { ...again, due: Date.now() + RETRY_MS };
    }
    return;
  }
  shown = { at, note: "", ...describe(reply, values) };
  if (!shown.next) repeat = again;
  fillTable(byId("tuples"), [...names, ...(shown.more ?? [])], shown.rows, "No tuple matches.");
  byId("next").hidden = !shown.next;
  showAge();
}

function read(url, isFirstPage) {
  return load(url, isFirstPage, (page, values) => ({
    rows: page.tuples.map(values),
    next: page.next && (() => read(page.next, false)),
  }));
}

/** Explanations have no cursor, so a later page is the end of a longer list. */
function explain(url, first) {
  const end = first + PAGE_SIZE;
  return load(url("max_tuples", end + 1), first === 0, ({ tuples }, values) => ({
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

function chooseType(filters = new FormData()) {
  const inputs = chosenType().fields.map((field) =>
    Object.assign(element("input"), {
      // The prefix keeps it from being taken for an option, such as page_size.
      name: `field.${field.name}`,
      value: filters.get(`field.${field.name}`) ?? "",
      placeholder: field.name,
      ariaLabel: field.name,
      title: field.type,
    }),
  );
  byId("filters").replaceChildren(...inputs);
  if (isSmall()) readFirstPage();
  else clear("Press Read. With the key filled in, it asks only that key's partition.");
}

/** Hears each refresh. No figure tells that a row has changed, so a short list is read again. */
export function followTuples(latest, counts, isNewProgram) {
  program = latest;
  if (isNewProgram) {
    // It is hidden whenever the space changes, so what it has now outlasts only a deploy.
    const was = byId("browse").hidden ? null : byId("type").value;
    const kept = program.types.findIndex((type) => type.name === was);
    const filled = program.types.findIndex((type) => counts[type.name] > 0);
    byId("browse").hidden = false;
    byId("type").replaceChildren(...program.types.map((type) => element("option", type.name)));
    byId("type").selectedIndex = Math.max(0, kept < 0 ? filled : kept);
    chooseType(kept < 0 ? undefined : new FormData(byId("browse")));
  } else if (repeat && isSmall() && Date.now() >= repeat.due) {
    repeat.run();
  }
}

export function forgetTuples() {
  byId("browse").hidden = true;
  clear("Unknown.");
}

byId("type").onchange = () => chooseType();
byId("explain").onclick = () => start(() => explain(templateUrl("/explain"), 0));
byId("next").onclick = () => start(shown.next);
byId("browse").onsubmit = (event) => {
  event.preventDefault();
  readFirstPage();
};
setInterval(showAge, 1000);
