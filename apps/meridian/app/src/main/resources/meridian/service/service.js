// Calls the service that sent this page.
const LOOKUP_TIMEOUT_MS = 20000;

class Silence extends Error {}

// A refusal's cause is its status.
export async function call(target, timeoutMs = LOOKUP_TIMEOUT_MS, { reviver, ...options } = {}) {
  const signal = AbortSignal.timeout(timeoutMs);
  const silence = () => Promise.reject(new Silence());
  const url = new URL(target, location.origin);
  const response = await fetch(url, { ...options, signal }).catch(silence);
  const reply = JSON.parse(await response.text().catch(silence), reviver);
  if (response.ok) return reply;
  // The page has no way to give a radius.
  const message = reply.message.replace(", or give a larger radius", "");
  throw new Error(message, { cause: response.status });
}

export const isSilence = (error) => error instanceof Silence;

// Whether the same request may succeed later. A write may then have happened all the same.
export const mayPass = (error) => isSilence(error) || error.cause === 429 || error.cause === 503;
