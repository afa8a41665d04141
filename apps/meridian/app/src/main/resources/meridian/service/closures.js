// Closes and reopens roads. The page's own closures are incidents, which are named for their roads.
import { call } from "./service.js";

const TIMEOUT_MS = 8000;

const incidentOf = (edges, query) => `/v1/incidents/map-${edges[0].toSorted().join("-")}${query}`;

async function sendRows(edges, word, query) {
  const body = edges.map((edge) => `${edge},${word}`).join("\n");
  const reply = await call(`/v1/traffic${query}`, TIMEOUT_MS, { method: "POST", body });
  if (reply.rejected.length > 0) throw new Error(reply.rejected[0].reason, { cause: 400 });
  return { ...reply, run: Math.max(...reply.runs) };
}

// Gives the reply, with the run that has the change. Without seconds, the closure lasts. The query
// may name a profile.
export async function close(edges, seconds, query) {
  const body = JSON.stringify({ edges, ttl: seconds || undefined });
  try {
    return await call(incidentOf(edges, query), TIMEOUT_MS, { method: "PUT", body });
  } catch (error) {
    // There are no incidents until an upgrade from 0.4.0 is finalized.
    if (error.cause !== 400 || seconds) throw error;
    return sendRows(edges, "closed", query);
  }
}

// A run of this profile that has all the traffic so far, or 0 if there is none in time.
export const freshRun = (profile) =>
  call(`/v1/incidents?profile=${profile}`, TIMEOUT_MS).then(
    (page) => page.run,
    () => 0,
  );

// An id may have more digits than a number holds.
const asDigits = (_, value, context) =>
  typeof value === "number" ? (context?.source ?? value) : value;

async function hasIncident(edges, query) {
  const names = new Set(edges.map(String));
  for (let next = `/v1/incidents${query}`; next; ) {
    const page = await call(next, TIMEOUT_MS, { reviver: asDigits });
    if (page.incidents.some((each) => each.edges.some((edge) => names.has(`${edge}`)))) return true;
    next = page.next;
  }
  return false;
}

// Ends the page's own incident if there is one. Otherwise it lifts a row's closure, unless the road
// would stay closed for another's incident. It then changes nothing, and gives run 0.
export async function reopen(edges, query) {
  try {
    await call(incidentOf(edges, query), TIMEOUT_MS);
  } catch (error) {
    if (error.cause !== 404 && error.cause !== 400) throw error;
    return error.cause === 404 && (await hasIncident(edges, query))
      ? { run: 0 }
      : sendRows(edges, "open", query);
  }
  return call(incidentOf(edges, query), TIMEOUT_MS, { method: "DELETE" });
}
