// Everything from the cluster is set as text, never as markup: users name the rules and tuples.
import { drawRules } from "./graph.js";
import { ask, bytes, count, element, fillTable, show } from "./page.js";

const REFRESH_MS = 1000;
const NODE_ROWS = 8;
const MANY_TILES = 120;
const PAGE_SIZE = 20;
const CELL_LENGTH = 160;

const byId = (id) => document.getElementById(id);
const chosenSpace = () => new URLSearchParams(location.hash.slice(1)).get("space");
const pathOf = (space) => `/v1/spaces/${encodeURIComponent(space)}`;

let program = null;
let nextPage = null;
let samples = new Map();

/** How fast a running total rises, per second. A total that falls has started again. */
function rate(key, total, scale = 1) {
  const now = performance.now();
  const last = samples.get(key);
  samples.set(key, { total, now });
  return last && total >= last.total ? ((total - last.total) * 1000) / (now - last.now) / scale : 0;
}

function fillTiles(id, tiles) {
  const box = byId(id);
  box.classList.toggle("many", tiles.length > MANY_TILES);
  while (box.children.length > tiles.length) box.lastChild.remove();
  tiles.forEach((tile, i) => {
    const span = box.children[i] ?? box.appendChild(element("span"));
    Object.assign(span, { textContent: tile.label, title: tile.title, className: tile.state });
    span.style.setProperty("--busy", Math.min(1, tile.busy));
  });
}

function showCluster(cluster) {
  const [state, words] = cluster.healthy
    ? ["good", "healthy"]
    : cluster.available
      ? ["warn", "degraded"]
      : ["bad", "partly unavailable"];
  Object.assign(byId("health"), { className: `pill ${state}`, textContent: words });
  byId("problems").replaceChildren(
    ...cluster.problems.slice(0, 5).map((text) => element("li", text)),
  );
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
        ...(node.state === "down" ? ["", "", ""] : figures(node)),
      ]),
  );
}

function showSpaces(cluster, chosen) {
  const links = cluster.spaces.map(({ name }) => {
    const link = element("a", name);
    link.href = `#${new URLSearchParams({ space: name })}`;
    link.ariaCurrent = name === chosen?.name;
    return link;
  });
  show(byId("spaces"), links);
  byId("no-space").hidden = Boolean(chosen);
  for (const section of document.querySelectorAll(".space")) section.hidden = !chosen;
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
  const waiting = stats.partitions
    .filter((each) => each.waits_for)
    .sort((a, b) => a.answered - b.answered);
  const stage = Math.max(...stats.partitions.map((each) => each.stage));
  const subject = program.in_runs ? `The run is in stage ${stage} and` : "The space";
  byId("waiting").textContent = waiting.length
    ? `${subject} waits for ${waiting.length} of ${stats.partitions.length} partitions: ${waiting[0].waits_for}`
    : "Every partition is quiet.";
}

function showPartitions(stats, placements) {
  const tiles = stats.partitions.map((each, i) => {
    const { leader, replicas, problem } = placements[i];
    const busy = rate(`busy ${i}`, each.busy_nanos, 1e9);
    const details = `leader ${leader || "none"}, replicas ${replicas.join(", ")}, ${Math.round(busy * 100)}% busy, ${bytes(each.size_bytes)}`;
    return {
      label: i,
      title: [`Partition ${i}: ${details}`, problem, each.waits_for].filter(Boolean).join("; "),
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
  fillTable(byId("parked"), ["rule", "trigger", "error", ""], rows, "No task has failed.");
}

async function showSpace(space) {
  const path = pathOf(space.name);
  const [latest, stats] = await Promise.all([ask(path), ask(`${path}/stats`)]);
  const changed = latest.name !== program?.name || latest.program !== program.program;
  program = latest;
  if (changed) {
    samples = new Map();
    byId("type").replaceChildren(...program.types.map((type) => element("option", type.name)));
    chooseType();
  }
  const rules = program.rules.map((rule) => {
    const figures = stats.rules.find((each) => each.name === rule.name) ?? {
      fired: 0,
      backlog: 0,
      blocked: 0,
      emits: [],
    };
    return {
      ...rule,
      ...figures,
      rate: rate(`rule ${rule.name}`, figures.fired),
      paused: program.paused_rules.includes(rule.name),
    };
  });
  showFigures(stats, rules);
  drawRules(byId("graph"), program.types, stats.tuples, rules);
  showPartitions(stats, space.partitions);
  const hot = stats.hot_keys
    .slice(0, 5)
    .map((key) => [key.type, key.key, key.partition, `${Math.round(key.share * 100)}%`]);
  fillTable(byId("hot"), ["type", "key", "partition", "share"], hot, "No key stands out.");
  const listable = stats.parked > 0 && stats.partitions.every((each) => each.answered);
  showParked(
    listable ? await ask(`${path}/parked?max_tasks=5`) : { total: stats.parked, tasks: [] },
  );
}

function cell(value) {
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return text.length > CELL_LENGTH ? `${text.slice(0, CELL_LENGTH)}…` : text;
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
  browse(templateUrl("", "page_size"));
}

function templateUrl(verb, limit) {
  const filled = [...new FormData(byId("browse"))].filter(([, value]) => value !== "");
  const query = new URLSearchParams([...filled, [limit, PAGE_SIZE]]);
  return `${pathOf(program.name)}/tuples/${encodeURIComponent(chosenType().name)}${verb}?${query}`;
}

async function browse(url, explained = false) {
  const names = chosenType().fields.map((field) => field.name);
  const values = (tuple) => names.map((name) => cell(tuple[name]));
  const page = await ask(url).catch((error) => ({ tuples: [], failure: error.message }));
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

async function refresh() {
  try {
    const cluster = await ask("/v1/cluster");
    const space = cluster.spaces.find((each) => each.name === chosenSpace()) ?? cluster.spaces[0];
    showCluster(cluster);
    showSpaces(cluster, space);
    if (space) await showSpace(space);
  } catch (error) {
    Object.assign(byId("health"), { className: "pill bad", textContent: "out of date" });
    byId("problems").replaceChildren(element("li", error.message));
  }
  setTimeout(refresh, REFRESH_MS);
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
refresh();
