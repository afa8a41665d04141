// Closes and reopens roads. The page's own closures are incidents, which are named for their roads.
import { call } from "./service.js";

const TIMEOUT_MS = 8000;

const incidentOf = (edges) => `/v1/incidents/map-${edges[0].toSorted().join("-")}`;

async function sendRows(edges, word) {
  const body = edges.map((edge) => `${edge},${word}`).join("\n");
  const reply = await call("/v1/traffic", TIMEOUT_MS, { method: "POST", body });
  if (reply.rejected.length > 0) throw new Error(reply.rejected[0].reason, { cause: 400 });
  return Math.max(...reply.runs);
}

// Gives the run that has the change. Without seconds, the closure lasts.
export async function close(edges, seconds) {
  const body = JSON.stringify({ edges, ttl: seconds || undefined });
  try {
    return (await call(incidentOf(edges), TIMEOUT_MS, { method: "PUT", body })).run;
  } catch (error) {
    // There are no incidents until an upgrade from 0.4.0 is finalized.
    if (error.cause !== 400 || seconds) throw error;
    return sendRows(edges, "closed");
  }
}

// An id may have more digits than a number holds.
const asDigits = (_, value, context) =>
  typeof value === "number" ? (context?.source ?? value) : value;

async function hasIncident(edges) {
  const names = new Set(edges.map(String));
  for (let next = "/v1/incidents"; next; ) {
    const page = await call(next, TIMEOUT_MS, { reviver: asDigits });
    if (page.incidents.some((each) => each.edges.some((edge) => names.has(`${edge}`)))) return true;
    next = page.next;
  }
  return false;
}

// Ends the page's own incident if there is one. Otherwise it lifts a row's closure, unless the road
// would stay closed for another's incident. It then changes nothing, and gives run 0.
export async function reopen(edges) {
  try {
    await call(incidentOf(edges), TIMEOUT_MS);
  } catch (error) {
    if (error.cause !== 404 && error.cause !== 400) throw error;
    return error.cause === 404 && (await hasIncident(edges)) ? 0 : sendRows(edges, "open");
  }
  return (await call(incidentOf(edges), TIMEOUT_MS, { method: "DELETE" })).run;
}
