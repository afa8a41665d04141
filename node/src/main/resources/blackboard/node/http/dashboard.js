// Everything from the cluster is set as text, never as markup: users name the rules and tuples.
import { drawRules } from "./graph.js";
import { ask, bytes, count, element, fillTable, show } from "./page.js";

const REFRESH_MS = 1000;
// A refresh calls every node and every partition, so a large cluster is refreshed less often.
const MS_PER_CALL = 2.5;
const NODE_ROWS = 8;
const HOT_KEY_ROWS = 5;
const PROBLEM_LINES = 5;
const MANY_TILES = 120;
const FAINT_LOAD = 0.1;
const PAGE_SIZE = 20;
// A page of tuples takes a snapshot of every partition, which a large space must be asked for.
const MOST_PARTITIONS_READ_UNASKED = 64;
const CELL_LENGTH = 160;
const BRIEF_LENGTH = 20;
const HINT_LENGTH = 1000;

const byId = (id) => document.getElementById(id);
const chosenSpace = () => new URLSearchParams(location.hash.slice(1)).get("space");
const pathOf = (space) => `/v1/spaces/${encodeURIComponent(space)}`;

let program = null;
let nextPage = null;
let latestRead = null;
let samples = new Map();
let lastStats = null;

/** How fast a running total rises, per second. A total that falls has started again. */
function rate(key, total, scale = 1) {
  const now = performance.now();
  const last = samples.get(key);
  samples.set(key, { total, now });
  return last && total >= last.total ? ((total - last.total) * 1000) / (now - last.now) / scale : 0;
}

/**
 * Each rule's tasks a second, or nothing at the first sight. Counts start again with a partition's
 * leader, so only partitions that answered twice in one term are compared.
 */
function ruleRates(stats) {
  const last = lastStats;
  lastStats = { partitions: stats.partitions, now: performance.now() };
  if (!last) return null;
  const seconds = (lastStats.now - last.now) / 1000;
  const rates = new Map();
  stats.partitions.forEach((each, i) => {
    const before = last.partitions[i];
    if (!before?.answered || before.term !== each.term) return;
    const earlier = new Map(Object.entries(before.fired_by_rule));
    for (const [rule, fired] of Object.entries(each.fired_by_rule)) {
      const more = Math.max(0, fired - (earlier.get(rule) ?? 0));
      rates.set(rule, (rates.get(rule) ?? 0) + more / seconds);
    }
  });
  return rates;
}

function fillTiles(id, tiles) {
  const busiest = Math.max(FAINT_LOAD, ...tiles.map((tile) => tile.busy));
  const box = byId(id);
  box.classList.toggle("many", tiles.length > MANY_TILES);
  while (box.children.length > tiles.length) box.lastChild.remove();
  tiles.forEach((tile, i) => {
    const span = box.children[i] ?? box.appendChild(element("span"));
    Object.assign(span, { textContent: tile.label, title: tile.title, className: tile.state });
    span.style.setProperty("--busy", tile.busy / busiest);
  });
}

function showPill(state, words) {
  Object.assign(byId("health"), { className: `pill ${state}`, textContent: words });
}

function showHealth(cluster) {
  const [state, words] = cluster.healthy
    ? ["good", "healthy"]
    : cluster.available
      ? ["warn", "degraded"]
      : ["bad", "partly unavailable"];
  showPill(state, words);
  const lines = cluster.problems.slice(0, PROBLEM_LINES);
  if (cluster.problems.length > lines.length)
    lines.push(`and ${cluster.problems.length - lines.length} more; see cluster status`);
  byId("problems").replaceChildren(...lines.map((text) => element("li", text)));
}

function showNodes(cluster) {
  // Many nodes fill their column, and a few leave room in it.
  const column = byId(cluster.nodes.length > NODE_ROWS ? "left" : "right");
  if (byId("hot-card").parentNode !== column) column.append(byId("hot-card"));
  const nodes = cluster.nodes.map((node) => ({
    ...node,
    used: rate(`node ${node.id}`, node.cpu_seconds),
  }));
  const up = nodes.filter((node) => node.state !== "down").length;
  byId("node-count").textContent =
    `${up} of ${nodes.length} up${nodes.length > NODE_ROWS ? "; those down or busiest first" : ""}`;
  const tiles = nodes.map((node) => ({
    label: node.id,
    title: `node ${node.id} at ${node.address}: ${node.state}, ${node.used.toFixed(1)} cores`,
    state: { down: "bad", draining: "warn", up: "" }[node.state],
    busy: node.used / node.cores,
  }));
  fillTiles("node-tiles", nodes.length > NODE_ROWS ? tiles : []);
  if (nodes.length > NODE_ROWS)
    nodes.sort((a, b) => (b.state === "down") - (a.state === "down") || b.used - a.used);
  const figures = (node) => [
    `${node.used.toFixed(1)} of ${node.cores}`,
    `${node.leading} of ${node.replicas}`,
    bytes(node.size_bytes),
  ];
  fillTable(
    byId("nodes"),
    ["node", "address", "state", "cores", "leads", "stored"],
    nodes
      .slice(0, NODE_ROWS)
      .map((node) => [
        node.id,
        node.address,
        node.state,
        ...("leading" in node ? figures(node) : ["", "", ""]),
      ]),
  );
}

/** Returns the space that is chosen, if there is any. */
function showSpaces(cluster) {
  const chosen = cluster.spaces.find((each) => each.name === chosenSpace()) ?? cluster.spaces[0];
  const links = cluster.spaces.map(({ name }) => {
    const link = element("a", name);
    link.href = `#${new URLSearchParams({ space: name })}`;
    link.ariaCurrent = name === chosen?.name;
    return link;
  });
  show(byId("spaces"), links);
  byId("no-space").hidden = Boolean(chosen);
  for (const section of document.querySelectorAll(".space")) section.hidden = !chosen;
  return chosen;
}

function showFigures(stats, rules) {
  const figures = [
    [program.in_runs ? "run" : "version", stats.version.toLocaleString("en")],
    ["tasks a second", count(rules.reduce((sum, rule) => sum + rule.rate, 0))],
    ["backlog", count(stats.backlog)],
    ["oldest wait", `${count(stats.oldest_wait_ms)} ms`],
    ["parked", count(stats.parked)],
    ["tuples", count(Object.values(stats.tuples).reduce((sum, each) => sum + each, 0))],
    ["size", bytes(stats.size_bytes)],
    ["revision", program.revision],
  ];
  byId("figures").replaceChildren(
    ...figures.map(([name, value]) => element("div", element("b", value), name)),
  );
  const silent = stats.partitions.filter((each) => !each.answered).length;
  byId("silent").textContent = silent
    ? `These figures leave out ${silent} of ${stats.partitions.length} partitions, which did not answer.`
    : "";
  byId("waiting").textContent = waitsFor(stats, rules);
}

function waitsFor(stats, rules) {
  const stage = Math.max(...stats.partitions.map((each) => each.stage));
  const subject = program.in_runs ? `The run is in stage ${stage} and` : "The space";
  const waiting = stats.partitions
    .filter((each) => each.waits_for)
    .sort((a, b) => a.answered - b.answered);
  if (waiting.length)
    return `${subject} waits for ${waiting.length} of ${stats.partitions.length} partitions: ${waiting[0].waits_for}`;
  // A partition whose only work is a paused rule's calls itself quiet.
  const held = rules.find((rule) => rule.paused && stats.tuples[rule.trigger] > 0);
  return held
    ? `${subject} waits for the paused rule "${held.name}"; resume it.`
    : "No partition has work waiting at this moment.";
}

function showPartitions(placements, stats) {
  const tiles = placements.map(({ leader, replicas, problem }, i) => {
    const each = stats?.partitions[i];
    const busy = each?.answered ? rate(`busy ${i}`, each.busy_nanos, 1e9) : 0;
    const notes = [
      `Partition ${i}: leader ${leader || "none"}, replicas ${replicas.join(", ")}`,
      each?.answered && `${Math.round(busy * 100)}% busy, ${bytes(each.size_bytes)}`,
      problem,
      each?.waits_for,
    ];
    return {
      label: i,
      title: notes.filter(Boolean).join("; "),
      state: !leader ? "bad" : problem ? "warn" : "",
      busy,
    };
  });
  fillTiles("partition-tiles", tiles);
}

function showParked(parked) {
  byId("parked-count").textContent =
    parked.total > parked.tasks.length ? `${parked.tasks.length} of ${parked.total}` : "";
  const action = (task, verb) => {
    const button = element("button", verb);
    button.onclick = async () => {
      if (verb === "discard" && !confirm(`Remove ${cell(task.trigger)} for good?`)) return;
      await ask(`${pathOf(program.name)}/parked/${task.id}/${verb}`, "POST").catch((error) =>
        alert(error.message),
      );
    };
    return button;
  };
  const rows = parked.tasks.map((task) => [
    task.rule,
    cell(task.trigger),
    task.error,
    element("nobr", action(task, "retry"), action(task, "discard")),
  ]);
  const none = parked.total ? "Listed once every partition answers." : "No task has failed.";
  fillTable(byId("parked"), ["rule", "trigger", "error", ""], rows, none);
}

function showHotKeys(keys) {
  const rows = keys
    .slice(0, HOT_KEY_ROWS)
    .map((key) => [key.type, key.key, key.partition, `${Math.round(key.share * 100)}%`]);
  fillTable(byId("hot"), ["type", "key", "partition", "share"], rows, "No key stands out.");
}

async function showSpace(space) {
  const path = pathOf(space.name);
  const [latest, stats] = await Promise.all([ask(path), ask(`${path}/stats`)]);
  const changed = latest.name !== program?.name || latest.program !== program.program;
  program = latest;
  if (changed) {
    samples = new Map();
    lastStats = null;
    byId("type").replaceChildren(...program.types.map((type) => element("option", type.name)));
    const filled = program.types.findIndex((type) => stats.tuples[type.name] > 0);
    byId("type").selectedIndex = Math.max(0, filled);
    chooseType();
  }
  const rates = ruleRates(stats);
  const rules = program.rules.map((rule) => {
    const figures = stats.rules.find((each) => each.name === rule.name) ?? {
      backlog: 0,
      blocked: 0,
      emits: [],
    };
    return {
      ...rule,
      ...figures,
      rate: rates ? (rates.get(rule.name) ?? 0) : Number.NaN,
      paused: program.paused_rules.includes(rule.name),
    };
  });
  showFigures(stats, rules);
  drawRules(byId("graph"), program.types, stats.tuples, rules);
  showPartitions(space.partitions, stats);
  showHotKeys(stats.hot_keys);
  const listable = stats.parked > 0 && stats.partitions.every((each) => each.answered);
  showParked(
    listable ? await ask(`${path}/parked?max_tasks=5`) : { total: stats.parked, tasks: [] },
  );
}

function cell(value, most = CELL_LENGTH) {
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return text.length > most ? `${text.slice(0, most)}…` : text;
}

/** Arrays and records would crowd out the other fields, so the pointer shows more of them. */
function fieldCell(value) {
  if (typeof value !== "object" || JSON.isRawJSON?.(value)) return cell(value);
  const brief = element("nobr", cell(value, BRIEF_LENGTH));
  brief.title = cell(value, HINT_LENGTH);
  return brief;
}

const chosenType = () => program.types.find((type) => type.name === byId("type").value);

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
  if (program.partitions <= MOST_PARTITIONS_READ_UNASKED) browse(templateUrl("", "page_size"));
  else clearTuples("Press Read. With the key filled in, it asks only that key's partition.");
}

function clearTuples(words) {
  latestRead = null;
  fillTable(byId("tuples"), [], [], words);
  byId("next").hidden = true;
}

function templateUrl(verb, limit) {
  const filled = [...new FormData(byId("browse"))].filter(([, value]) => value !== "");
  const query = new URLSearchParams([...filled, [limit, PAGE_SIZE]]);
  return `${pathOf(program.name)}/tuples/${encodeURIComponent(chosenType().name)}${verb}?${query}`;
}

async function browse(url, explained = false) {
  const names = chosenType().fields.map((field) => field.name);
  const values = (tuple) => names.map((name) => fieldCell(tuple[name]));
  clearTuples("Reading…");
  const read = ask(url).catch((error) => ({ tuples: [], failure: error.message }));
  latestRead = read;
  const page = await read;
  if (read !== latestRead) return;
  const rows = page.tuples.map((each) =>
    explained ? [...values(each.tuple), each.reasons.join("; ")] : values(each),
  );
  fillTable(
    byId("tuples"),
    explained ? [...names, "why"] : names,
    rows,
    page.failure ?? "No tuple matches.",
  );
  nextPage = page.next;
  byId("next").hidden = !nextPage;
}

/** Shows everything once, and returns how many calls that took inside the cluster. */
async function refresh() {
  const cluster = await ask("/v1/cluster");
  showHealth(cluster);
  showNodes(cluster);
  const space = showSpaces(cluster);
  if (space) await showSpace(space);
  return cluster.nodes.length + (space?.partitions.length ?? 0);
}

function showFailure(error) {
  showPill("bad", "out of date");
  byId("problems").replaceChildren(element("li", error.message));
  return 0;
}

/** Asking a thousand nodes takes seconds, so the first picture is from this node's own map. */
async function outline() {
  const map = await ask("/v1/cluster/map");
  showPill("", `asking ${map.nodes.length.toLocaleString("en")} nodes`);
  showNodes(map);
  showPartitions(showSpaces(map)?.partitions ?? []);
}

/** Waits for so long, or until the user chooses another space or comes back to the page. */
function pause(ms) {
  return new Promise((resolve) => {
    setTimeout(resolve, ms);
    window.onhashchange = document.onvisibilitychange = resolve;
  });
}

async function start() {
  await outline().catch(showFailure);
  for (;;) {
    const shown = program;
    const calls = document.hidden ? 0 : await refresh().catch(showFailure);
    // Rates need a second sight, which comes soon.
    const first = shown?.name !== program?.name;
    await pause(Math.max(REFRESH_MS, first ? 0 : calls * MS_PER_CALL));
  }
}

byId("type").onchange = chooseType;
byId("explain").onclick = () => browse(templateUrl("/explain", "max_tuples"), true);
byId("next").onclick = () => browse(nextPage);
byId("browse").onsubmit = (event) => {
  event.preventDefault();
  browse(templateUrl("", "page_size"));
};
byId("partition-tiles").onpointerover = (event) => {
  if (event.target.title) byId("partition").textContent = event.target.title;
};
start();
