// Draws the loaded graph on a canvas, and keeps one route and its isochrones up to date with the runs.
import { close, freshRun, reopen } from "./closures.js";
import { describeSteps } from "./directions.js";
import { asRoute, inBrowsersTime } from "./journeys.js";
import { attempt, coalesced, wordsFor } from "./problems.js";
import { call, isSilence, mayPass } from "./service.js";
import { watchRuns } from "./staleness.js";

const MOST_ROADS = 60000;
const POLL_MS = 200;
const METRES_PER_DEGREE = 111195;
const HUB_DEGREE = 100;
const CLICK_PIXELS = 14;
const DOUBLE_CLICK_MS = 250;
const STATUS_TIMEOUT_MS = 3000;
// An end this far from its road is worth a mention.
const NOTABLE_METRES = 30;
const AREAS_REST_MS = 1000;
const JUNCTION_SCALE = 300000;
// The inputs that the address keeps.
const CHOICES = ["reach", "profile", "by"];
const DRIVE_METRES = 5000;
// A journey that leaves now goes out of date by itself.
const JOURNEY_LIFE_MS = 15000;

const element = (id) => document.getElementById(id);
const canvas = element("map");
const pen = canvas.getContext("2d");
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

// On a small screen the map has only what the panel leaves.
let size = canvas.getBoundingClientRect();
// The centre in degrees, and pixels for each degree of latitude.
const view = { lon: 0, lat: 0, scale: 0 };
const state = {
  run: -1,
  // The timetables have runs of their own.
  transitRun: 0,
  hasTimetables: false,
  hasRoads: false,
  // The instant to leave at, or null for now.
  leave: null,
  // What the status says of each profile but the car. `run` is the chosen one's.
  profiles: {},
  // The part of the address that the ends and the choices are those of.
  query: "",
  bounds: null,
  isMap: false,
  roads: [],
  roadsRun: -1,
  roadsDue: 0,
  closures: [],
  // The road that a click has tried to reopen, until it is seen open.
  stillClosed: null,
  // Each is a longitude and a latitude, or only a vertex's id.
  ends: [],
  route: null,
  before: null,
  areas: null,
  areasDue: 0,
};

const squeeze = () => Math.cos((view.lat * Math.PI) / 180);
const toScreen = ([lon, lat]) => [
  size.width / 2 + (lon - view.lon) * view.scale * squeeze(),
  size.height / 2 - (lat - view.lat) * view.scale,
];
const toDegrees = (x, y) => [
  Math.max(-180, Math.min(180, view.lon + (x - size.width / 2) / view.scale / squeeze())),
  Math.max(-90, Math.min(90, view.lat - (y - size.height / 2) / view.scale)),
];
const metres = (a, b) => Math.hypot((a[0] - b[0]) * squeeze(), a[1] - b[1]) * METRES_PER_DEGREE;

function trace(lines) {
  for (const line of lines) {
    pen.moveTo(...toScreen(line[0]));
    for (let i = 1; i < line.length; i++) pen.lineTo(...toScreen(line[i]));
  }
}

function stroke(lines, name, width) {
  pen.beginPath();
  trace(lines);
  pen.strokeStyle = colour(name);
  pen.lineWidth = width;
  pen.stroke();
}

// The areas lie within one another, so the nearer ones come out darker.
function shade({ geometry }) {
  pen.beginPath();
  trace(geometry.coordinates.flat());
  pen.fillStyle = colour("area");
  pen.fill("evenodd");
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
  canvas.width = size.width * devicePixelRatio;
  canvas.height = size.height * devicePixelRatio;
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { lineJoin: "round", textAlign: "center", textBaseline: "middle" });
  pen.font = "bold 13px system-ui, sans-serif";
  state.areas?.features.forEach(shade);
  const linesOf = (kind) => state.roads.filter((r) => r.kind === kind).map((r) => r.line);
  stroke(linesOf("street"), "street", 1);
  stroke(linesOf("main"), "main", 1.6);
  stroke(linesOf("slow"), "slow", 1.6);
  pen.lineCap = "round";
  if (state.before?.reachable) stroke([state.before.geometry], "before", 5);
  if (state.route?.reachable) stroke([state.route.geometry], "route", 5);
  stroke(state.route?.walks ?? [], "walk", 2);
  const closed = state.closures.map((road) => road.line);
  stroke(closed, "closed", 5);
  for (const [a, b] of closed.length <= 20 ? closed : []) {
    mark([(a[0] + b[0]) / 2, (a[1] + b[1]) / 2], "closed", "×");
  }
  const path = state.route?.geometry;
  for (const [i, end] of (path ? [path[0], path.at(-1)] : state.ends).entries()) {
    if (end.length === 2) mark(end, "route", "AB"[i]);
  }
});

const profile = () => element("profile").value;
const forProfile = () => (profile() ? `&profile=${profile()}` : "");
const leastRun = () => `stale=ok&min_run=${Math.max(0, state.run)}`;
const knownRun = () => leastRun() + forProfile();

// The choices that are loaded, and the one that is made even if it is not.
function listProfiles(chosen = profile()) {
  const names = [...new Set(["", ...Object.keys(state.profiles), chosen])];
  const select = element("profile");
  element("profiles").hidden = names.length === 1;
  if (`${names}` === `${[...select.options].map((option) => option.value)}`) return;
  select.replaceChildren(...names.map((name) => new Option(name || "car", name)));
  select.value = chosen;
}

const ridesTransit = () => element("by").value !== "";

function riderTerms() {
  const when = state.leave ? `&depart_at=${state.leave.toISOString()}` : "";
  const drive = element("by").value === "both" ? `&drive_m=${DRIVE_METRES}` : "";
  return `stale=ok&min_run=${state.transitRun}${when}${drive}`;
}

// A time without an offset is the browser's.
function setLeave(text) {
  const instant = new Date(text || Number.NaN);
  state.leave = Number.isNaN(instant.getTime()) ? null : instant;
}

// It differs whenever a journey, or its reach, may.
function transitStamp() {
  const age = state.leave ? 0 : Math.floor(performance.now() / JOURNEY_LIFE_MS);
  return `${state.transitRun} ${age} ${element("by").value === "both" ? state.run : ""}`;
}

const isOutdated = (answer) =>
  answer?.hasFailed ||
  (ridesTransit() ? answer?.stamp !== transitStamp() : answer?.run !== state.run);

const boxOf = (left, top, right, bottom) => [...toDegrees(left, bottom), ...toDegrees(right, top)];
const isShut = (road) => road.weight < 0;

async function roadsIn(box, options = "") {
  const reply = await call(`/v1/roads?box=${box}&most=${MOST_ROADS}&${knownRun()}${options}`);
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
  return { roads, run: reply.run, isCut: reply.more || reply.roads.length === MOST_ROADS };
}

// A wide view holds only the fastest roads, so it must ask for the closed ones.
async function closuresIn(box, fastest) {
  const known = fastest.roads.filter(isShut);
  if (!fastest.isCut) return { roads: known };
  const found = await roadsIn(box, "&closed=true").catch(() => ({ roads: [], isCut: true }));
  return found.isCut ? { ...found, roads: [...known, ...found.roads] } : found;
}

function showRoads({ roads, run }) {
  const speeds = Float64Array.from(roads, (road) => road.speed).sort();
  const brisk = speeds[speeds.length >> 2] * 1.3;
  for (const road of roads) {
    if (road.loaded >= 0 && road.weight > road.loaded * 2) road.kind = "slow";
    else road.kind = road.speed > brisk ? "main" : "street";
  }
  Object.assign(state, { roads, roadsRun: run });
  draw();
}

function showClosures({ roads, isCut }) {
  state.closures = roads;
  element("partial").textContent = isCut ? "Zoom in to be sure of seeing every closure." : "";
  draw();
}

const loadRoads = coalesced(async () => {
  if (!state.hasRoads) return;
  const began = performance.now();
  const box = boxOf(0, 0, size.width, size.height);
  state.roadsDue = Number.POSITIVE_INFINITY;
  try {
    const fastest = await roadsIn(box);
    await reviewStillClosed();
    showRoads(fastest);
    showClosures(await closuresIn(box, fastest));
  } catch (error) {
    state.roadsRun = -1;
    throw error;
  } finally {
    // Under steady traffic the page rests for as long as it fetches.
    state.roadsDue = 2 * performance.now() - began;
  }
});

function describe(route) {
  if (route.summary) return route.summary;
  if (!route.reachable) return "No route";
  const seconds = Math.round(route.time / 1000);
  const minutes = Math.round(seconds / 60);
  const time =
    seconds < 3600
      ? `${Math.floor(seconds / 60)} min ${seconds % 60} s`
      : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return `${time}, ${(route.length / 1000).toFixed(1)} km`;
}

// Which ends have no way to or from the middle of the map, if that tells them apart.
async function cutOffEnds(route, [from, to]) {
  const flagged = [route.from_snap, route.to_snap].map((snap) => !snap.connected || !!snap.closed);
  if (flagged.includes(true)) return flagged;
  const [west, south, east, north] = state.bounds;
  const middle = [(west + east) / 2, (south + north) / 2];
  const trips = [`from=${from}&to=${middle}`, `from=${middle}&to=${to}`];
  const replies = await Promise.all(
    trips.map((trip) => call(`/v1/route?${trip}&radius=20000000&${knownRun()}`)),
  );
  return replies.map((reply, i) => !reply.reachable && replies[1 - i].reachable);
}

async function describeEnds(route, ends) {
  // An end that is given by its id is not snapped.
  const areSnapped = route.from_snap && route.to_snap;
  const cutOff = route.reachable || !areSnapped ? [] : await cutOffEnds(route, ends);
  const notes = [route.from_snap ?? {}, route.to_snap ?? {}].flatMap(({ distance, closed }, i) => [
    closed && `The road at ${"AB"[i]} is closed.`,
    !closed && cutOff[i] && `${"AB"[i]} is cut off from the other roads.`,
    distance >= NOTABLE_METRES && `${"AB"[i]} is ${Math.round(distance)} m from its road.`,
  ]);
  return notes.filter(Boolean).join(" ");
}

// A map that 0.4.0 loaded has no names, and its refusal says what to do.
async function directions(ends) {
  try {
    const reply = await call(
      `/route/v1/${profile() || "driving"}/${ends.join(";")}?steps=true&overview=false&${leastRun()}`,
    );
    return describeSteps(reply.routes[0].legs[0].steps);
  } catch (error) {
    if (error.cause !== 400) throw error;
    return [{ text: `No directions: ${error.message}.`, at: ends[0] }];
  }
}

// Each step is a link to its junction. An unchanged list is left alone, so that clicks reach it.
function showDirections(steps) {
  const list = element("directions");
  if (list.textContent === steps.map((step) => step.text).join("")) return;
  list.replaceChildren();
  for (const { text, at } of steps) {
    const link = Object.assign(document.createElement("a"), {
      text,
      href: `#${at},${JUNCTION_SCALE}`,
    });
    list.appendChild(document.createElement("li")).append(link);
  }
}

const placesOf = (ends, route) =>
  ends.map((end, i) => (end.length === 2 ? end : route.geometry.at(-i)));

async function fetchRoute([from, to]) {
  const trip = `from=${from}&to=${to}&geometry=true`;
  if (!ridesTransit()) return call(`/v1/route?${trip}&${knownRun()}`);
  const stamp = transitStamp();
  const asked = state.leave ?? new Date();
  return { stamp, ...asRoute(await call(`/v1/journeys?${trip}&${riderTerms()}`), asked) };
}

const loadRoute = coalesced(() =>
  showRoute().catch((error) => {
    if (state.route) {
      state.route.hasFailed = true;
      element("answer").textContent = `Out of date: ${describe(state.route)}`;
    }
    throw error;
  }),
);

async function showRoute() {
  const ends = state.ends;
  if (ends.length < 2) return;
  const route = await fetchRoute(ends).catch((error) => {
    // Asking again would not mend a mistake in the ends.
    if (error.cause !== 400 && error.cause !== 404) throw error;
    if (ends === state.ends) setEnds([], error.message);
  });
  const notes = route && !route.steps ? await describeEnds(route, ends) : route?.note;
  const hasTurns = route?.reachable && state.isMap && !route.steps;
  const steps = hasTurns ? await directions(placesOf(ends, route)) : (route?.steps ?? []);
  if (ends !== state.ends) return;
  element("ends").textContent = notes;
  showDirections(steps);
  const shapeOf = ({ geometry, summary }) => `${geometry} ${summary}`;
  if (state.route && shapeOf(state.route) !== shapeOf(route)) {
    state.before = state.route;
    // The timetables' runs are not those of the status line.
    const when = route.steps ? "Before" : `Before run ${route.run}`;
    element("change").textContent = `${when}: ${describe(state.before)}`;
  }
  state.route = route;
  element("answer").textContent = describe(route);
  draw();
}

const loadAreas = coalesced(async () => {
  const [start, minutes] = [state.ends[0], element("reach").value];
  if (!start || !minutes) return;
  const began = performance.now();
  state.areasDue = Number.POSITIVE_INFINITY;
  const seconds = minutes.split(",").map((each) => each * 60);
  const [stamp, by, chosen, leave] = [transitStamp(), element("by").value, profile(), state.leave];
  const terms = ridesTransit() ? `mode=transit&${riderTerms()}` : knownRun();
  const areas = await call(`/v1/isochrone?from=${start}&seconds=${seconds}&${terms}`)
    .catch((error) => {
      if (state.areas) state.areas.hasFailed = true;
      if (mayPass(error)) throw error;
      return { run: state.run, features: [], refusal: `No areas: ${error.message}.` };
    })
    .finally(() => {
      state.areasDue = 2 * performance.now() - began + AREAS_REST_MS;
    });
  if (start !== state.ends[0] || minutes !== element("reach").value) return;
  if (by !== element("by").value || chosen !== profile() || leave !== state.leave) return;
  showAreas({ ...areas, stamp }, areas.refusal ? [] : minutes.split(","));
});

function showAreas(areas, minutes) {
  state.areas = areas;
  element("areas").textContent = areas?.refusal ?? "";
  const layer = "linear-gradient(var(--area), var(--area))";
  const keys = minutes.map((each, i) => {
    const key = Object.assign(document.createElement("li"), { textContent: `${each} min` });
    key.style.setProperty("--key", minutes.slice(i).fill(layer).join());
    return key;
  });
  element("shades").replaceChildren(...keys);
  draw();
}

function changeAreas() {
  showAreas(null, []);
  loadAreas();
}

// Takes away all that belongs to the earlier ends.
function setEnds(ends, words) {
  const keepsStart = ends[0] === state.ends[0];
  Object.assign(state, { ends, route: null, before: null });
  element("answer").textContent = words;
  element("change").textContent = "";
  element("ends").textContent = "";
  showDirections([]);
  if (!keepsStart) changeAreas();
  draw();
}

function saveAddress() {
  const [from, to] = state.ends;
  const query = Object.entries({
    from,
    to,
    ...Object.fromEntries(CHOICES.map((id) => [id, element(id).value])),
    leave: state.leave?.toISOString().replace(":00.000", ""),
  })
    .filter(([, value]) => value)
    .map(([name, value]) => `${name}=${value}`);
  history.replaceState(null, "", `?${query.join("&")}${location.hash}`);
  state.query = location.search;
}

function followQuery() {
  state.query = location.search;
  const query = new URLSearchParams(location.search);
  listProfiles(encodeURIComponent(query.get("profile") ?? ""));
  for (const id of CHOICES) {
    element(id).value = query.get(id);
    if (element(id).selectedIndex < 0) element(id).value = "";
  }
  setLeave(query.get("leave"));
  element("leave").value = state.leave ? inBrowsersTime(state.leave) : "";
  if (!query.get("from")) return;
  const given = [query.get("from"), query.get("to")].filter(Boolean);
  chooseEnds(given.map((end) => end.split(",").map(encodeURIComponent)));
}

const chooseEnds = (ends) => setEnds(ends, ends.length === 1 ? "Now click where to go." : "…");

function pickEnd(x, y) {
  element("write").textContent = "";
  state.stillClosed = null;
  chooseEnds([...(state.ends.length === 1 ? state.ends : []), toDegrees(x, y)]);
  saveAddress();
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
  const lead = (road) => (isShut(road) ? 9 : onRoute.has(`${road.line}`) ? 4 : 0);
  return roads
    .filter((road) => pixelsFrom(x, y, road) < CLICK_PIXELS)
    .sort((a, b) => pixelsFrom(x, y, a) - lead(a) - (pixelsFrom(x, y, b) - lead(b)))[0];
}

async function toggleRoad(x, y) {
  // A wide view holds only the fastest roads, and a small box may miss a DIMACS graph's long ones.
  const near = await roadsIn(
    boxOf(x - CLICK_PIXELS, y - CLICK_PIXELS, x + CLICK_PIXELS, y + CLICK_PIXELS),
  );
  const roads = [...near.roads, ...state.roads];
  const road = roadAt(x, y, roads);
  // Polling leaves a write's outcome alone: it stands until the next click.
  const message = element("write");
  state.stillClosed = null;
  if (!road) {
    message.textContent = "No road was found there.";
    return;
  }
  const edges = [[road.from, road.to]];
  if (roads.some((r) => r.from === road.to && r.to === road.from)) edges.push([road.to, road.from]);
  const opening = isShut(road);
  const done = opening ? "reopened" : "closed";
  message.textContent = `The road is not ${done} yet…`;
  try {
    // A road that is closed for one who drives is closed for all of them.
    const chosen = profile();
    const query = state.profiles[chosen]?.shares_traffic === false ? `?profile=${chosen}` : "";
    const seconds = Number(element("ttl").value);
    const reply = await (opening ? reopen(edges, query) : close(edges, seconds, query));
    // The reply has the car's run, and a fresh lookup finds that of a profile which follows it.
    const own = chosen && !query ? await freshRun(chosen) : reply.run;
    if (chosen === profile()) state.run = Math.max(state.run, own);
  } catch (error) {
    const why = isSilence(error) ? "no answer came" : error.message;
    message.textContent = `The road ${mayPass(error) ? "may not have been" : "was not"} ${done}: ${why}.`;
    return;
  }
  message.textContent = "";
  state.stillClosed = opening ? road : null;
  loadRoute();
  loadRoads();
}

async function reviewStillClosed() {
  const clicked = state.stillClosed;
  if (!clicked) return;
  const corner = (extreme) => [0, 1].map((i) => extreme(...clicked.line.map((end) => end[i])));
  const { roads } = await roadsIn([...corner(Math.min), ...corner(Math.max)], "&closed=true");
  if (clicked !== state.stillClosed) return;
  const isClosed = roads.some((r) => r.from === clicked.from && r.to === clicked.to);
  element("write").textContent = isClosed ? "The road is still closed for another reason." : "";
  if (!isClosed) state.stillClosed = null;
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

function zoom(factor, x = size.width / 2, y = size.height / 2) {
  const before = toDegrees(x, y);
  view.scale = Math.max(4, Math.min(1e6, view.scale * factor));
  const after = toDegrees(x, y);
  view.lon += before[0] - after[0];
  view.lat += before[1] - after[1];
  moved();
}

function fit() {
  const [west, south, east, north] = state.bounds;
  Object.assign(view, { lon: (west + east) / 2, lat: (south + north) / 2 });
  const wide = size.width / ((east - west) * squeeze());
  view.scale = Math.min(1e6, 0.94 * Math.min(wide, size.height / (north - south)));
}

// Shows the view that the address names, or the whole map if it names none that exists.
function followAddress() {
  const [lon, lat, scale] = location.hash.slice(1).split(",").map(Number);
  if (Math.abs(lon) <= 180 && Math.abs(lat) < 90 && scale > 0 && scale <= 1e6) {
    Object.assign(view, { lon, lat, scale });
  } else {
    fit();
  }
}

const noteRun = watchRuns(
  () => state.hasRoads && `/v1/roads?box=0,0,0,0&most=1${forProfile()}`,
  () => `The cluster is not finishing runs, so answers are stale: they are from run ${state.run}.`,
);
const noteTransitRun = watchRuns(
  () => state.hasTimetables && ridesTransit() && "/v1/journeys?from=0,0&to=1,0&within_s=1",
  () => "The timetables are not being updated, so journeys are stale: they may lack delays.",
);

function followRoads(status) {
  state.profiles = status.profiles ?? {};
  listProfiles();
  const shown = profile() ? state.profiles[profile()] : status;
  if (!shown) throw new Error(`The profile ${profile()} is not loaded.`);
  element("status").textContent = `Run ${shown.run}, ${shown.edges.toLocaleString("en")} edges`;
  if (shown.run > state.run) noteRun();
  state.run = shown.run;
}

function followTransit(transit) {
  const run = transit?.run ?? 0;
  if (run > state.transitRun) noteTransitRun();
  Object.assign(state, { transitRun: run, hasTimetables: Boolean(transit) });
  element("transit").hidden = !transit && !ridesTransit();
  const [byRoad, , withDrive] = element("by").options;
  const traveller = profile() || "car";
  if (byRoad.text !== traveller) byRoad.text = traveller;
  byRoad.disabled = withDrive.disabled = !state.hasRoads;
  if (state.hasRoads) return;
  element("by").value = "transit";
  element("status").textContent = "Timetables, and no map";
}

async function followStatus() {
  const status = await call("/v1/status", STATUS_TIMEOUT_MS);
  const bounds = status.bounds ?? status.transit?.bounds;
  if (!bounds && "edges" in status) {
    throw new Error("This graph has no coordinates; load it with --coords.");
  }
  if (!bounds) throw new Error("This page needs a map or a timetable, and none is loaded.");
  Object.assign(state, { bounds, hasRoads: Boolean(status.bounds), isMap: status.map });
  if (state.hasRoads) followRoads(status);
  followTransit(status.transit);
  element("credit").hidden = !status.map;
  if (view.scale === 0) followAddress();
  if (isOutdated(state.route)) loadRoute();
  const due = !document.hidden && performance.now() > state.roadsDue;
  if (state.run !== state.roadsRun && due) loadRoads();
  const rested = !document.hidden && performance.now() > state.areasDue;
  if (isOutdated(state.areas) && rested) loadAreas();
}

async function poll() {
  await attempt(followStatus);
  setTimeout(poll, POLL_MS);
}

function click({ x, y, shiftKey }) {
  if (element("closing").checked || shiftKey) {
    toggleRoad(x, y).catch((error) => {
      element("write").textContent = wordsFor(error);
    });
  } else pickEnd(x, y);
}

// A click waits to see whether it is half of a double one, which zooms in.
let pending = null;
function clickOrZoom(event) {
  const first = pending;
  clearTimeout(first?.timer);
  pending = null;
  if (first && Math.hypot(event.x - first.event.x, event.y - first.event.y) <= 4) {
    zoom(2, event.x, event.y);
    return;
  }
  if (first) click(first.event);
  const timer = setTimeout(() => {
    pending = null;
    click(event);
  }, DOUBLE_CLICK_MS);
  pending = { event, timer };
}

let drag = null;
canvas.addEventListener("pointerdown", (event) => {
  if (event.button !== 0) return;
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
  if (drag && !drag.moved && view.scale > 0) clickOrZoom(event);
  drag = null;
});
canvas.addEventListener("wheel", (event) => {
  event.preventDefault();
  zoom(Math.exp(-event.deltaY / 400), event.x, event.y);
});
element("reach").addEventListener("change", () => {
  saveAddress();
  changeAreas();
});
element("leave").addEventListener("change", () => setLeave(element("leave").value));
element("transit").addEventListener("change", () => {
  if (state.ends.length > 0) chooseEnds([...state.ends]);
  saveAddress();
  changeAreas();
});
element("profile").addEventListener("change", () => {
  Object.assign(state, { run: -1, roadsRun: -1, stillClosed: null });
  if (state.ends.length > 0) chooseEnds([...state.ends]);
  saveAddress();
  changeAreas();
  loadRoads();
});
element("zoom-in").addEventListener("click", () => zoom(2));
element("zoom-out").addEventListener("click", () => zoom(0.5));
for (const [target, type, show] of [
  [element("fit"), "click", fit],
  [window, "hashchange", followAddress],
]) {
  target.addEventListener(type, () => {
    if (!state.bounds) return;
    show();
    moved();
  });
}
// A click on a direction makes an entry in the history, and the entries' routes may differ.
addEventListener("popstate", () => {
  if (location.search === state.query) return;
  Object.assign(state, { run: -1, roadsRun: -1 });
  setEnds([], "");
  followQuery();
});
addEventListener("resize", () => {
  size = canvas.getBoundingClientRect();
  moved();
});
followQuery();
poll();
