// Calls the service that sent this page.
const LOOKUP_TIMEOUT_MS = 20000;

export async function call(target, timeoutMs = LOOKUP_TIMEOUT_MS, options = {}) {
  const signal = AbortSignal.timeout(timeoutMs);
  const response = await fetch(new URL(target, location.origin), { ...options, signal });
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.message, { cause: response.status });
  return reply;
}

// Only a refusal has a cause, which is its status.
export const isSilence = (error) => error instanceof TypeError || error instanceof DOMException;

// Whether the same request may succeed later. A write may then have happened all the same.
export const mayPass = (error) => isSilence(error) || error.cause === 429 || error.cause === 503;
