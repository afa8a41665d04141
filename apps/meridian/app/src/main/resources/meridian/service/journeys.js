// Puts journeys by timetable into English.

// A time is shown as the clocks of its own place show it.
const clock = (time) => time.slice(11, 16);
const minutesBetween = (from, to) => Math.round((Date.parse(to) - Date.parse(from)) / 60000);

function lateness({ arrival, planned_arrival }) {
  const minutes = planned_arrival ? minutesBetween(planned_arrival, arrival) : 0;
  return minutes ? ` (${Math.abs(minutes)}\u00a0min ${minutes > 0 ? "late" : "early"})` : "";
}

function sentence(leg) {
  const end = leg.to_name || leg.to_stop || "B";
  if (leg.mode !== "ride") return `${leg.mode === "walk" ? "Walk" : "Drive"} to ${end}`;
  const line = leg.route_name || leg.trip;
  return `Take ${line} to ${end}, arriving ${clock(leg.arrival)}${lateness(leg)}`;
}

// Gives the journey that arrives first, in the form of a route with its steps.
export function asRoute({ run, journeys }) {
  const journey = journeys.at(-1);
  if (!journey) return { run, reachable: false, summary: "No journey", steps: [] };
  const { departure, arrival, changes, legs } = journey;
  return {
    run,
    reachable: true,
    summary: `${clock(departure)} to ${clock(arrival)}, ${changes} change${changes === 1 ? "" : "s"}`,
    geometry: legs.flatMap((leg) => leg.geometry),
    walks: legs.filter((leg) => leg.mode === "walk").map((leg) => leg.geometry),
    steps: legs.map((leg) => ({ text: `${clock(leg.departure)} ${sentence(leg)}`, at: leg.from })),
  };
}
