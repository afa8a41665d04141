// The card of parked tasks.
import {
  ask,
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

const PAGE_SIZE = 10;
const HEADINGS = ["rule", "trigger", "error", ""];

let space = null;
let stats = null;
let first = 0;
let latest = null;

/** A task, or all of them. */
async function act(id, verb, what) {
  if (verb === "discard" && !confirm(`Remove ${what} for good?`)) return;
  const asked = space;
  byId("parked-note").textContent = "";
  try {
    await ask(`${pathOf(space)}/parked/${id}/${verb}`, { method: "POST" });
    if (verb === "retry" && asked === space) {
      byId("parked-note").textContent =
        `Retried ${what} at ${clock(Date.now())}. What fails again returns to this list.`;
    }
  } catch (error) {
    alert(error.message);
  }
  await list();
}

/** Lets a line of JSON, or a class's full name, break between its names. */
const breakable = (text) =>
  element("span", ...text.split(/(?<=[,.])(?=\D)/).flatMap((part) => [part, element("wbr")]));

function row(task) {
  const buttons = ["retry", "discard"].map((verb) => {
    const button = element("button", verb);
    // Without its id, a row would pass for the equal one that it replaces, and be left as it was.
    button.dataset.task = task.id;
    button.onclick = async () => {
      button.disabled = true;
      await act(task.id, verb, cell(task.trigger));
      button.disabled = false;
    };
    return button;
  });
  return [
    task.rule,
    expandable(cell(task.trigger), textOf(task.trigger), breakable),
    expandable(cell(task.error), [task.error, ...task.stack].join("\n"), breakable),
    element("nobr", ...buttons),
  ];
}

function showPage({ total, tasks }, ifEmpty) {
  if (first >= tasks.length)
    first = Math.max(0, Math.ceil(tasks.length / PAGE_SIZE) - 1) * PAGE_SIZE;
  const page = tasks.slice(first, first + PAGE_SIZE);
  const last = first + page.length;
  byId("parked-count").textContent = page.length ? `${first + 1} to ${last} of ${total}` : "";
  fillTable(byId("parked"), HEADINGS, page.map(row), ifEmpty);
  byId("parked-tools").hidden = !page.length;
  byId("parked-back").hidden = first === 0;
  byId("parked-next").hidden = last >= total;
}

export function showParkedUnknown(why) {
  latest = null;
  showPage({ total: 0, tasks: [] }, `Unknown: ${why}`);
}

async function list() {
  if (!stats) return;
  const silent = stats.partitions.filter((each) => !each.answered).length;
  if (silent) {
    showParkedUnknown(`${silent} of ${stats.partitions.length} partitions did not answer.`);
    return;
  }
  const asked = stats.parked
    ? askForTuples(`${pathOf(space)}/parked?max_tasks=${first + PAGE_SIZE}`)
    : Promise.resolve({ total: 0, tasks: [] });
  latest = asked;
  await asked.then(
    (parked) => asked === latest && showPage(parked, "No task has failed."),
    (error) => asked === latest && showParkedUnknown(error.message),
  );
}

export function showParked(name, figures) {
  space = name;
  stats = figures;
  return list();
}

export function forgetParked() {
  space = null;
  stats = null;
  byId("parked-note").textContent = "";
  showParkedUnknown("the space has not answered yet.");
}

function turn(by) {
  first = Math.max(0, first + by);
  list();
}

byId("parked-back").onclick = () => turn(-PAGE_SIZE);
byId("parked-next").onclick = () => turn(PAGE_SIZE);
byId("retry-all").onclick = () => act("all", "retry", "every parked task");
byId("discard-all").onclick = () => act("all", "discard", "every parked task");
