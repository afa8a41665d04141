// Draws the loaded graph on a canvas, and keeps one route up to date with the runs.
const MOST_ROADS = 60000;
const POLL_MS = 200;
const METRES_PER_DEGREE = 111195;
const HUB_DEGREE = 100;
const CLICK_PIXELS = 14;

const element = (id) => document.getElementById(id);
const canvas = element("map");
const pen = canvas.getContext("2d");
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

// The centre in degrees, and pixels for each degree of latitude.
const view = { lon: 0, lat: 0, scale: 0 };
const state = {
  run: -1,
  roads: [],
  roadsRun: -1,
  roadsDue: 0,
  ends: [],
  route: null,
  before: null,
};

const squeeze = () => Math.cos((view.lat * Math.PI) / 180);
const toScreen = ([lon, lat]) => [
  innerWidth / 2 + (lon - view.lon) * view.scale * squeeze(),
  innerHeight / 2 - (lat - view.lat) * view.scale,
];
const toDegrees = (x, y) => [
  Math.max(-180, Math.min(180, view.lon + (x - innerWidth / 2) / view.scale / squeeze())),
  Math.max(-90, Math.min(90, view.lat - (y - innerHeight / 2) / view.scale)),
];
const metres = (a, b) => Math.hypot((a[0] - b[0]) * squeeze(), a[1] - b[1]) * METRES_PER_DEGREE;

async function call(target, options) {
  const response = await fetch(new URL(target, location.origin), options);
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.message, { cause: response.status });
  return reply;
}

function complain(error) {
  element("problem").textContent =
    error instanceof TypeError ? "The service does not answer." : error.message;
}

// Wraps a task so that it runs once at a time, and once more if it was asked for meanwhile.
function coalesced(task) {
  let running = false;
  let wanted = false;
  return async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      await task().catch(complain);
    }
    running = false;
  };
}

function stroke(lines, name, width) {
  pen.beginPath();
  for (const line of lines) {
    pen.moveTo(...toScreen(line[0]));
    for (let i = 1; i < line.length; i++) pen.lineTo(...toScreen(line[i]));
  }
  pen.strokeStyle = colour(name);
  pen.lineWidth = width;
  pen.stroke();
}

function mark(point, name, label) {
  const [x, y] = toScreen(point);
  pen.beginPath();
  pen.arc(x, y, 10, 0, 2 * Math.PI);
  pen.fillStyle = colour(name);
  pen.fill();
  pen.fillStyle = "#fff";
  pen.fillText(label, x, y + 1);
}

const draw = coalesced(async () => {
  await new Promise(requestAnimationFrame);
  canvas.width = innerWidth * devicePixelRatio;
  canvas.height = innerHeight * devicePixelRatio;
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { lineJoin: "round", textAlign: "center", textBaseline: "middle" });
  pen.font = "bold 13px system-ui, sans-serif";
  const linesOf = (kind) => state.roads.filter((r) => r.kind === kind).map((r) => r.line);
  stroke(linesOf("street"), "street", 1);
  stroke(linesOf("main"), "main", 1.6);
  stroke(linesOf("slow"), "slow", 1.6);
  pen.lineCap = "round";
  if (state.before?.reachable) stroke([state.before.geometry], "before", 5);
  if (state.route?.reachable) stroke([state.route.geometry], "route", 5);
  const closed = linesOf("closed");
  stroke(closed, "closed", 5);
  for (const [a, b] of closed.length <= 20 ? closed : []) {
    mark([(a[0] + b[0]) / 2, (a[1] + b[1]) / 2], "closed", "×");
  }
  const path = state.route?.geometry;
  for (const [i, end] of (path ? [path[0], path.at(-1)] : state.ends).entries()) {
    mark(end, "route", "AB"[i]);
  }
});

const knownRun = () => `stale=ok&min_run=${Math.max(0, state.run)}`;

async function roadsIn(left, top, right, bottom) {
  const box = [...toDegrees(left, bottom), ...toDegrees(right, top)];
  const reply = await call(`/v1/roads?box=${box}&most=${MOST_ROADS}&${knownRun()}`);
  const degrees = new Map();
  for (const id of reply.roads.flatMap((road) => road.slice(0, 2))) {
    degrees.set(id, (degrees.get(id) ?? 0) + 1);
  }
  // A hub's thousands of links would hide the streets.
  const roads = reply.roads
    .filter(([from, to]) => Math.max(degrees.get(from), degrees.get(to)) < HUB_DEGREE)
    .map(([from, to, lon1, lat1, lon2, lat2, weight, loaded]) => {
      const line = [
        [lon1, lat1],
        [lon2, lat2],
      ];
      return { from, to, line, weight, loaded, speed: metres(...line) / Math.max(1, loaded) };
    });
  return { roads, run: reply.run };
}

const loadRoads = coalesced(async () => {
  const began = performance.now();
  state.roadsDue = Number.POSITIVE_INFINITY;
  const { roads, run } = await roadsIn(0, 0, innerWidth, innerHeight).finally(() => {
    // Under steady traffic the page rests for as long as it fetches.
    state.roadsDue = 2 * performance.now() - began;
  });
  const speeds = Float64Array.from(roads, (road) => road.speed).sort();
  const brisk = speeds[speeds.length >> 2] * 1.3;
  for (const road of roads) {
    if (road.weight < 0) road.kind = "closed";
    else if (road.loaded >= 0 && road.weight > road.loaded * 2) road.kind = "slow";
    else road.kind = road.speed > brisk ? "main" : "street";
  }
  Object.assign(state, { roads, roadsRun: run });
  draw();
});

function describe(route) {
  if (!route.reachable) return "No route";
  const seconds = Math.round(route.time / 1000);
  const length = route.geometry.reduce((sum, at, i, all) => sum + metres(all[i - 1] ?? at, at), 0);
  return `${Math.floor(seconds / 60)} min ${seconds % 60} s, ${(length / 1000).toFixed(1)} km`;
}

const loadRoute = coalesced(async () => {
  const ends = state.ends;
  if (ends.length < 2) return;
  const route = await call(
    `/v1/route?from=${ends[0]}&to=${ends[1]}&geometry=true&${knownRun()}`,
  ).catch((error) => {
    // Asking again would not mend a mistake in the ends.
    if (error.cause !== 400) throw error;
    if (ends !== state.ends) return;
    state.ends = [];
    element("answer").textContent = error.message;
  });
  if (ends !== state.ends) return;
  if (state.route && `${state.route.geometry}` !== `${route.geometry}`) {
    state.before = state.route;
    element("change").textContent = `Before run ${route.run}: ${describe(state.before)}`;
  }
  state.route = route;
  element("answer").textContent = describe(route);
  draw();
});

function pickEnd(x, y) {
  const ends = [...(state.ends.length === 1 ? state.ends : []), toDegrees(x, y)];
  Object.assign(state, { ends, route: null, before: null });
  element("answer").textContent = ends.length === 1 ? "Now click where to go." : "…";
  element("change").textContent = "";
  history.replaceState(
    null,
    "",
    `?${ends.length === 2 ? `from=${ends[0]}&to=${ends[1]}` : ""}${location.hash}`,
  );
  draw();
  loadRoute();
}

function pixelsFrom(x, y, road) {
  const [[x1, y1], [x2, y2]] = road.line.map(toScreen);
  const [dx, dy] = [x2 - x1, y2 - y1];
  const along = Math.max(
    0,
    Math.min(1, ((x - x1) * dx + (y - y1) * dy) / (dx * dx + dy * dy || 1)),
  );
  return Math.hypot(x - x1 - along * dx, y - y1 - along * dy);
}

// Among roads under the pointer, a closed one is meant first, and then one on the route.
function roadAt(x, y, roads) {
  const path = state.route?.geometry ?? [];
  const onRoute = new Set(path.map((at, i) => `${path[i - 1]},${at}`));
  const lead = (road) => (road.weight < 0 ? 9 : onRoute.has(`${road.line}`) ? 4 : 0);
  return roads
    .filter((road) => pixelsFrom(x, y, road) < CLICK_PIXELS)
    .sort((a, b) => pixelsFrom(x, y, a) - lead(a) - (pixelsFrom(x, y, b) - lead(b)))[0];
}

async function toggleRoad(x, y) {
  // A wide view holds only the fastest roads, and a small box misses the long ones.
  const near = await roadsIn(
    x - CLICK_PIXELS,
    y - CLICK_PIXELS,
    x + CLICK_PIXELS,
    y + CLICK_PIXELS,
  );
  const roads = [...near.roads, ...state.roads];
  const road = roadAt(x, y, roads);
  if (!road) return;
  const both = roads.filter((r) => r === road || (r.from === road.to && r.to === road.from));
  const body = both.map((r) => `${r.from},${r.to},${road.weight < 0 ? "open" : "closed"}`);
  const reply = await call("/v1/traffic?add=true", { method: "POST", body: body.join("\n") });
  state.run = Math.max(state.run, ...reply.runs);
  loadRoute();
  loadRoads();
}

let settling;
function moved() {
  draw();
  clearTimeout(settling);
  settling = setTimeout(() => {
    history.replaceState(
      null,
      "",
      `#${view.lon.toFixed(6)},${view.lat.toFixed(6)},${Math.round(view.scale)}`,
    );
    loadRoads();
  }, 150);
}

function zoom(factor, x = innerWidth / 2, y = innerHeight / 2) {
  const before = toDegrees(x, y);
  view.scale = Math.max(4, Math.min(1e6, view.scale * factor));
  const after = toDegrees(x, y);
  view.lon += before[0] - after[0];
  view.lat += before[1] - after[1];
  moved();
}

function fit([west, south, east, north]) {
  const [lon, lat, scale] = location.hash.slice(1).split(",").map(Number);
  if (scale > 0) {
    Object.assign(view, { lon, lat, scale });
  } else {
    Object.assign(view, { lon: (west + east) / 2, lat: (south + north) / 2 });
    const wide = innerWidth / ((east - west) * squeeze());
    view.scale = Math.min(1e6, 0.94 * Math.min(wide, innerHeight / (north - south)));
  }
}

async function poll() {
  try {
    const status = await call("/v1/status");
    if (!status.bounds) throw new Error("This graph has no coordinates; load it with --coords.");
    element("problem").textContent = "";
    element("status").textContent = `Run ${status.run}, ${status.edges.toLocaleString("en")} edges`;
    if (view.scale === 0) fit(status.bounds);
    state.run = status.run;
    if (status.run !== state.route?.run) loadRoute();
    const due = !document.hidden && performance.now() > state.roadsDue;
    if (status.run !== state.roadsRun && due) loadRoads();
  } catch (error) {
    complain(error);
  }
  setTimeout(poll, POLL_MS);
}

let drag = null;
canvas.addEventListener("pointerdown", (event) => {
  drag = { x: event.x, y: event.y, lon: view.lon, lat: view.lat, moved: false };
  canvas.setPointerCapture(event.pointerId);
});
canvas.addEventListener("pointermove", (event) => {
  if (!drag || !(drag.moved || Math.hypot(event.x - drag.x, event.y - drag.y) > 4)) return;
  drag.moved = true;
  view.lat = Math.max(-85, Math.min(85, drag.lat + (event.y - drag.y) / view.scale));
  view.lon = drag.lon - (event.x - drag.x) / view.scale / squeeze();
  moved();
});
canvas.addEventListener("pointerup", (event) => {
  if (drag && !drag.moved && view.scale > 0) {
    if (element("closing").checked || event.shiftKey) toggleRoad(event.x, event.y).catch(complain);
    else pickEnd(event.x, event.y);
  }
  drag = null;
});
canvas.addEventListener("wheel", (event) => {
  event.preventDefault();
  zoom(Math.exp(-event.deltaY / 400), event.x, event.y);
});
element("zoom-in").addEventListener("click", () => zoom(2));
element("zoom-out").addEventListener("click", () => zoom(0.5));
addEventListener("resize", moved);
const linked = new URLSearchParams(location.search);
if (linked.has("from") && linked.has("to")) {
  state.ends = ["from", "to"].map((end) => linked.get(end).split(",").map(Number));
}
poll();
