// Puts journeys by timetable into English.
const DAY = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "long", timeZone: "UTC" });

// A time is shown as the clocks of its own place show it.
const clock = (time) => time.slice(11, 16);
const dateOf = (time) => time.slice(0, 10);
const offsetMs = (time) => Date.parse(`${time.slice(0, 19)}Z`) - Date.parse(time);
const minutesBetween = (from, to) => Math.round((Date.parse(to) - Date.parse(from)) / 60000);

const dated = (time, knownDate) =>
  clock(time) + (dateOf(time) === knownDate ? "" : ` on ${DAY.format(new Date(dateOf(time)))}`);

function lateness(time, planned) {
  const minutes = planned ? minutesBetween(planned, time) : 0;
  if (!minutes) return "";
  return ` (planned ${clock(planned)}, ${Math.abs(minutes)}\u00a0min ${minutes > 0 ? "late" : "early"})`;
}

function sentence(leg) {
  const end = leg.to_name || leg.to_stop || "B";
  const start = clock(leg.departure);
  if (leg.mode !== "ride") return `${start} ${leg.mode === "walk" ? "Walk" : "Drive"} to ${end}`;
  const leaving = lateness(leg.departure, leg.planned_departure);
  const arriving = lateness(leg.arrival, leg.planned_arrival) || (leaving && " (as planned)");
  const line = leg.route_name || leg.trip;
  return `${start}${leaving} Take ${line} to ${end}, arriving ${clock(leg.arrival)}${arriving}`;
}

function zoneNote(time) {
  if (offsetMs(time) === -60000 * new Date(time).getTimezoneOffset()) return "";
  return `These are the local times (UTC${time.slice(19).replace("Z", "")}), and not your own.`;
}

// Gives the journey that arrives first, in the form of a route with its steps. `asked` is the
// instant from which the rider may leave.
export function asRoute({ run, journeys }, asked) {
  const journey = journeys.at(-1);
  if (!journey) return { run, reachable: false, summary: "No journey", steps: [], note: "" };
  const { departure, arrival, changes, legs } = journey;
  const askedDate = dateOf(new Date(asked.getTime() + offsetMs(departure)).toISOString());
  const times = `${dated(departure, askedDate)} to ${dated(arrival, dateOf(departure))}`;
  return {
    run,
    reachable: true,
    summary: `${times}, ${changes} change${changes === 1 ? "" : "s"}`,
    note: zoneNote(departure),
    geometry: legs.flatMap((leg) => leg.geometry),
    walks: legs.filter((leg) => leg.mode === "walk").map((leg) => leg.geometry),
    steps: legs.map((leg) => ({ text: sentence(leg), at: leg.from })),
  };
}

// An instant as a field for a date and time holds it, which is by the browser's clock.
export const inBrowsersTime = (instant) =>
  new Date(instant - 60000 * instant.getTimezoneOffset()).toISOString().slice(0, 16);
