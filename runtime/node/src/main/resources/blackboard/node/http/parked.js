// The card of parked tasks.
import { ask, byId, cell, element, fillTable, pathOf } from "./page.js";

const PAGE_SIZE = 10;
const HEADINGS = ["rule", "trigger", "error", ""];

let space = null;
let stats = null;
let first = 0;
let latest = null;

/** A task, or all of them. */
async function act(id, verb, what) {
  if (verb === "discard" && !confirm(`Remove ${what} for good?`)) return;
  await ask(`${pathOf(space)}/parked/${id}/${verb}`, "POST").catch((error) => alert(error.message));
  await list();
}

function row(task) {
  const buttons = ["retry", "discard"].map((verb) => {
    const button = element("button", verb);
    // Without its id, a row would pass for the equal one that it replaces, and be left as it was.
    button.dataset.task = task.id;
    button.onclick = () => {
      button.disabled = true;
      act(task.id, verb, cell(task.trigger));
    };
    return button;
  });
  const title = [task.error, ...task.stack].join("\n");
  const error = Object.assign(element("span", cell(task.error)), { title });
  return [task.rule, cell(task.trigger), error, element("nobr", ...buttons)];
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
  const silent = stats.partitions.filter((each) => !each.answered).length;
  if (silent) {
    showParkedUnknown(`${silent} of ${stats.partitions.length} partitions did not answer.`);
    return;
  }
  const asked = stats.parked
    ? ask(`${pathOf(space)}/parked?max_tasks=${first + PAGE_SIZE}`)
    : Promise.resolve({ total: 0, tasks: [] });
  latest = asked;
  await asked.then(
    (parked) => asked === latest && showPage(parked, "No task has failed."),
    (error) => asked === latest && showParkedUnknown(error.message),
  );
}

export function showParked(name, figures) {
  if (name !== space) first = 0;
  space = name;
  stats = figures;
  return list();
}

function turn(by) {
  first = Math.max(0, first + by);
  list();
}

byId("parked-back").onclick = () => turn(-PAGE_SIZE);
byId("parked-next").onclick = () => turn(PAGE_SIZE);
byId("retry-all").onclick = () => act("all", "retry");
byId("discard-all").onclick = () => act("all", "discard", "every parked task");
