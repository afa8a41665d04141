// Says what fails, for as long as it does. Each kind of request has its own line.
import { isSilence } from "./service.js";

const problems = new Map();

function show() {
  const text = [...new Set(problems.values())].join(" ");
  const place = document.getElementById("problem");
  // An alert is read out again whenever it is written.
  if (place.textContent !== text) place.textContent = text;
}

export const wordsFor = (error) =>
  isSilence(error) ? "The service does not answer, so this page is out of date." : error.message;

// Runs a task, whose failure is shown until it next succeeds.
export async function attempt(task) {
  try {
    await task();
    problems.delete(task);
  } catch (error) {
    problems.set(task, wordsFor(error));
  }
  show();
}

// Wraps a task so that it runs once at a time, and once more if it was asked for meanwhile.
export function coalesced(task) {
  let running = false;
  let wanted = false;
  return async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      await attempt(task);
    }
    running = false;
  };
}
