// Everything from the cluster is set as text, never as markup: users name the rules and tuples.
import { drawRules } from "./graph.js";
import { ask, byId, bytes, clock, count, element, fillTable, pathOf, show } from "./page.js";
import { forgetParked, showParked, showParkedUnknown } from "./parked.js";
import { followTuples, forgetTuples } from "./tuples.js";

const REFRESH_MS = 1000;
// A refresh calls every node and every partition, so a large cluster is refreshed less often.
const MS_PER_CALL = 2.5;
const NODE_ROWS = 8;
const MOST_NOTABLE_ROWS = 40;
const HOT_KEY_ROWS = 5;
const PROBLEM_LINES = 5;
const MANY_TILES = 120;
const FAINT_LOAD = 0.1;
// A survey of the cluster may rightly take long, so a cheap request tells whether the node is there.
const PULSE_PATIENCE_MS = 3000;
const MOST_LINKS = 8;

const chosenSpace = () => new URLSearchParams(location.hash.slice(1)).get("space");

/** The space that the page is about, even if it has been dropped. */
let spaceName = null;
/** The tile that was last pointed at in each box. */
const pointed = { node: -1, partition: -1 };
/** The spaces that the page's token may not see, which it shows only when asked. */
const forbidden = new Set();
let program = null;
let servingNode = 0;
let answers = true;
/** The last picture of the cluster, and when it came. */
let seen = null;
/** What had no leader in the last survey. */
let leaderless = null;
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
 * Each rule's tasks a second, or nothing at the first sight. Only partitions that answered both
 * times are compared.
 */
function ruleRates(stats) {
  const last = lastStats;
  lastStats = { partitions: stats.partitions, now: performance.now() };
  if (!last) return null;
  const seconds = (lastStats.now - last.now) / 1000;
  const rates = new Map();
  stats.partitions.forEach((each, i) => {
    const before = last.partitions[i];
    if (!before?.answered) return;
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

function verdict(cluster) {
  if (!cluster.available) return ["bad", "partly unavailable"];
  if (cluster.stalled) return ["bad", "stalled"];
  const isSound = cluster.healthy && !cluster.links?.length;
  return isSound ? ["good", "healthy"] : ["warn", "degraded"];
}

/** Whether all that lacks a leader may only be between two, as in every drain. */
function isPassing(cluster) {
  const before = leaderless;
  const partitions = cluster.spaces.flatMap((space) =>
    space.partitions.flatMap((each, i) => (each.leader ? [] : [`${i} of ${space.name}`])),
  );
  leaderless = new Set(cluster.available || partitions.length ? partitions : ["control"]);
  if (cluster.nodes.some((node) => node.state === "down")) return false;
  return before !== null && leaderless.size > 0 && leaderless.isDisjointFrom(before);
}

function showHealth(cluster) {
  showPill(...verdict(cluster));
  const lines = cluster.problems.slice(0, PROBLEM_LINES);
  if (cluster.problems.length > lines.length)
    lines.push(`and ${cluster.problems.length - lines.length} more; see cluster status`);
  if (!cluster.finalized)
    lines.push(`The upgrade from format level ${cluster.level} awaits cluster finalize.`);
  byId("problems").replaceChildren(...lines.map((text) => element("li", text)));
}

function showNodes(cluster) {
  // Many nodes fill their column, and a few leave room in it.
  const column = byId(cluster.nodes.length > NODE_ROWS ? "left" : "right");
  if (byId("hot-card").parentNode !== column) column.append(byId("hot-card"));
  const nodes = cluster.nodes.map((node) => ({
    ...node,
    state: node.slow && node.state === "up" ? "slow" : node.state,
    used: rate(`node ${node.id}`, node.cpu_seconds),
  }));
  const alarm = (node) => ({ down: 3, unfit: 3, draining: 2, slow: 1 })[node.state] ?? 0;
  const up = nodes.filter((node) => alarm(node) < 3).length;
  const areMany = nodes.length > NODE_ROWS;
  const legend = "; amber is draining or slow, red is down; those and the busiest are listed";
  byId("node-count").textContent = nodes.some((node) => node.state === "unknown")
    ? `${nodes.length} members`
    : `${up} of ${nodes.length} up${areMany ? legend : ""}`;
  const tiles = nodes.map((node) => ({
    label: node.id,
    title: [
      `Node ${node.id} at ${node.address}: ${node.state}`,
      "leading" in node &&
        `${node.used.toFixed(1)} cores, leads ${node.leading} of ${node.replicas}`,
      node.unfit ?? node.slow,
    ]
      .filter(Boolean)
      .join("; "),
    state: ["", "warn", "warn", "bad"][alarm(node)],
    busy: node.used / node.cores,
  }));
  fillTiles("node-tiles", areMany ? tiles : []);
  showPointed("node");
  if (areMany) nodes.sort((a, b) => alarm(b) - alarm(a) || b.used - a.used);
  const notable = Math.min(MOST_NOTABLE_ROWS, nodes.filter(alarm).length);
  const figures = (node) => [
    `${node.used.toFixed(1)} of ${node.cores}`,
    `${node.leading} of ${node.replicas}`,
    bytes(node.size_bytes),
  ];
  fillTable(
    byId("nodes"),
    ["node", "address", "state", "cores", "leads", "stored"],
    nodes
      .slice(0, Math.max(NODE_ROWS, notable))
      .map((node) => [
        node.id,
        node.address,
        node.state,
        ...("leading" in node ? figures(node) : ["", "", ""]),
      ]),
  );
}

/** Nothing of one space may stand under another's name, even if that one never answers. */
function forgetSpace() {
  program = null;
  pointed.partition = -1;
  for (const id of ["figures", "silent", "graph", "hot"]) byId(id).replaceChildren();
  byId("waiting").textContent = "Asking the partitions…";
  showPartitions([]);
  forgetParked();
  forgetTuples();
}

/** Returns the space that is chosen, if there is any. */
function showSpaces(cluster) {
  const first = cluster.spaces.find((each) => !forbidden.has(each.name)) ?? cluster.spaces[0];
  const wanted = chosenSpace() || (!forbidden.has(spaceName) && spaceName) || first?.name;
  const chosen = cluster.spaces.find((each) => each.name === wanted);
  if (wanted !== spaceName || !chosen) forgetSpace();
  spaceName = wanted;
  const links = cluster.spaces.map(({ name }) => {
    const link = element("a", name);
    link.href = `#${new URLSearchParams({ space: name })}`;
    link.ariaCurrent = name === chosen?.name;
    return link;
  });
  show(byId("spaces"), links);
  byId("no-space").hidden = Boolean(chosen);
  byId("missing").textContent = wanted ? `There is no space named ${wanted}` : "No spaces yet";
  for (const section of document.querySelectorAll(".space")) section.hidden = !chosen;
  return chosen;
}

const countSilent = (stats) => stats.partitions.filter((each) => !each.answered).length;

/** Formats the sums over partitions, which are only lower bounds while some do not answer. */
function hedged(stats) {
  const silent = countSilent(stats);
  return (value, format = count) =>
    !silent ? format(value) : value > 0 ? `≥ ${format(value)}` : "unknown";
}

function showFigures(stats, rules) {
  const figure = hedged(stats);
  const figures = [
    [program.in_runs ? "run" : "version", figure(stats.version, (n) => n.toLocaleString("en"))],
    ["tasks a second", figure(rules.reduce((sum, rule) => sum + rule.rate, 0))],
    ["backlog", figure(stats.backlog)],
    ["oldest wait", figure(stats.oldest_wait_ms, (ms) => `${count(ms)} ms`)],
    ["parked", figure(stats.parked)],
    ["in doubt", figure(stats.in_doubt)],
    ["tuples", figure(Object.values(stats.tuples).reduce((sum, each) => sum + each, 0))],
    ["size", figure(stats.size_bytes, bytes)],
    ["revision", program.revision],
  ];
  byId("figures").replaceChildren(
    ...figures.map(([name, value]) => element("div", element("b", value), name)),
  );
  const silent = countSilent(stats);
  byId("silent").textContent = silent
    ? `These figures leave out ${silent} of ${stats.partitions.length} partitions, which did not answer.`
    : "";
  byId("waiting").textContent = [
    waitsFor(stats, rules),
    ...rules.map((rule) => rule.advice).filter(Boolean),
  ].join(" ");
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
  if (held) return `${subject} waits for the paused rule "${held.name}"; resume it.`;
  const blocked = rules.reduce((sum, rule) => sum + rule.blocked, 0);
  const triggers = blocked === 1 ? "1 trigger waits" : `${count(blocked)} triggers wait`;
  return `No task can fire at this moment.${blocked ? ` ${triggers} for an input or a guard.` : ""}`;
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
  showPointed("partition");
}

function showPointed(kind) {
  const tiles = byId(`${kind}-tiles`).children;
  byId(kind).textContent =
    tiles[pointed[kind]]?.title ?? (tiles.length ? "Point at one for its details." : "");
}

function showHotKeys(stats) {
  const rows = stats.hot_keys
    .slice(0, HOT_KEY_ROWS)
    .map((key) => [key.type, key.key, key.partition, `${Math.round(key.share * 100)}%`]);
  const none = countSilent(stats) ? "Unknown." : "No key stands out.";
  fillTable(byId("hot"), ["type", "key", "partition", "share"], rows, none);
}

async function showSpace(space) {
  const path = pathOf(space.name);
  const [latest, stats] = await Promise.all([ask(path), ask(`${path}/stats`)]);
  if (!answers) return;
  document.body.classList.remove("space-stale");
  const changed = latest.name !== program?.name || latest.program !== program.program;
  program = latest;
  if (changed) {
    samples = new Map();
    lastStats = null;
  }
  followTuples(program, stats.tuples, changed);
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
  // These figures are newer than the survey.
  if (countSilent(stats) && byId("health").classList.contains("good")) showPill("warn", "degraded");
  showFigures(stats, rules);
  drawRules(byId("graph"), program.types, stats.tuples, rules, hedged(stats));
  showPartitions(space.partitions, stats);
  showHotKeys(stats);
  await showParked(space.name, stats);
}

function showSpaceUnknown(space, error) {
  if (error.cause === 403) forbidden.add(space.name);
  showPartitions(space.partitions);
  document.body.classList.add("space-stale");
  byId("figures").replaceChildren();
  byId("silent").textContent = `The space's figures are unknown: ${error.message}`;
  byId("waiting").textContent = "";
  showParkedUnknown(error.message);
}

/** Shows everything once, and returns how many calls that took inside the cluster. */
async function refresh() {
  const cluster = await ask("/v1/cluster");
  if (!answers) return 0;
  seen = { cluster, at: Date.now() };
  document.body.classList.remove("stale");
  if (!isPassing(cluster)) showHealth(cluster);
  showNodes(cluster);
  const space = showSpaces(cluster);
  if (space) await showSpace(space).catch((error) => showSpaceUnknown(space, error));
  return cluster.nodes.length + (space?.partitions.length ?? 0);
}

const withUnknownStates = (cluster) => ({
  nodes: cluster.nodes.map(({ id, address, cores }) => ({ id, address, cores, state: "unknown" })),
});

function linksToOthers() {
  return seen.cluster.nodes
    .filter((node) => node.id !== servingNode && node.http)
    .sort((a, b) => (a.state === "down") - (b.state === "down"))
    .slice(0, MOST_LINKS)
    .map((node) =>
      Object.assign(element("a", `node ${node.id}`), { href: `${node.http}/${location.hash}` }),
    );
}

function showFailure(error) {
  showPill("bad", "out of date");
  document.body.classList.add("stale");
  const name = servingNode ? `Node ${servingNode} at ${location.host}` : location.host;
  const lines = [element("li", `${name}: ${error.message}`)];
  if (seen) {
    lines.push(element("li", `What is shown is from ${clock(seen.at)}.`));
    // Every node would refuse the same token.
    const links = error.cause === 401 ? [] : linksToOthers();
    if (links.length) lines.push(element("li", "Try another node: ", ...links));
    showNodes(withUnknownStates(seen.cluster));
    showParkedUnknown("this page is out of date.");
  }
  show(byId("problems"), lines);
  return 0;
}

async function takePulse() {
  try {
    if (!document.hidden) {
      servingNode = (await ask("/health", { patienceMs: PULSE_PATIENCE_MS })).node || servingNode;
      answers = true;
    }
  } catch (error) {
    answers = false;
    showFailure(error);
  }
  setTimeout(takePulse, REFRESH_MS);
}

/** Asking a thousand nodes takes seconds, so the first picture is from this node's own map. */
async function outline() {
  const map = await ask("/v1/cluster/map");
  if (!answers) return;
  showPill("", `asking ${map.nodes.length.toLocaleString("en")} nodes`);
  seen = { cluster: map, at: Date.now() };
  showNodes(withUnknownStates(map));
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
    const calls = document.hidden || !answers ? 0 : await refresh().catch(showFailure);
    // Rates need a second sight, which comes soon.
    const first = shown?.name !== program?.name;
    await pause(Math.max(REFRESH_MS, first ? 0 : calls * MS_PER_CALL));
  }
}

for (const kind of Object.keys(pointed)) {
  byId(`${kind}-tiles`).onpointerover = (event) => {
    if (!event.target.title) return;
    pointed[kind] = [...event.currentTarget.children].indexOf(event.target);
    showPointed(kind);
  };
}
// A hidden page is not refreshed, so what it shows on its return is old.
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) return;
  showPill("", "out of date");
  document.body.classList.add("stale");
});
takePulse();
start();
