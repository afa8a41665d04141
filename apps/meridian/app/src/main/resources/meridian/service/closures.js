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

// Ends the page's own incident if there is one, and otherwise lifts a row's closure.
export async function reopen(edges) {
  try {
    await call(incidentOf(edges), TIMEOUT_MS);
  } catch (error) {
    if (error.cause !== 404 && error.cause !== 400) throw error;
    return sendRows(edges, "open");
  }
  return (await call(incidentOf(edges), TIMEOUT_MS, { method: "DELETE" })).run;
}
