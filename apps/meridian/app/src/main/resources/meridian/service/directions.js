// Puts the steps of OSRM's API into English.
const COMPASS = [
  "north",
  "northeast",
  "east",
  "southeast",
  "south",
  "southwest",
  "west",
  "northwest",
];

function action({ maneuver: { type, modifier, exit, bearing_after }, mode }) {
  const side = modifier?.split(" ").at(-1);
  if (modifier === "uturn" && !exit) return "Turn round";
  switch (type) {
    case "depart":
      return `Go ${COMPASS[Math.round(bearing_after / 45) % 8]}`;
    case "roundabout":
      return exit ? `At the roundabout, take exit ${exit}` : "Join the roundabout";
    case "exit roundabout":
      return exit ? `Leave the roundabout by exit ${exit}` : "Leave the roundabout";
    case "notification":
      return mode === "ferry" ? "Board the ferry" : "Leave the ferry";
    case "fork":
      return `Keep ${side}`;
    case "merge":
      return `Merge ${side}`;
    case "on ramp":
    case "off ramp":
      return `Take the slip road on the ${side}`;
    case "new name":
      return "Go on";
    default:
      return modifier === "straight" ? "Go straight" : `Turn ${modifier}`;
  }
}

function sentence(step) {
  const { type, modifier } = step.maneuver;
  if (type === "arrive") return modifier ? `B is on the ${modifier}` : "Arrive at B";
  const road = step.name || step.ref;
  const stays = type === "depart" || type === "continue" || type === "new name";
  const onto = road && step.mode !== "ferry" ? ` ${stays ? "along" : "onto"} ${road}` : "";
  return action(step) + onto + (step.destinations ? ` for ${step.destinations}` : "");
}

const distance = (metres) =>
  metres < 1000 ? `${Math.round(metres)}\u00a0m` : `${(metres / 1000).toFixed(1)}\u00a0km`;

// Gives a line of text and a position for each step. A roundabout and its exit make one.
export function describeSteps(steps) {
  const told = [];
  for (const step of steps) {
    if (step.maneuver.type === "exit roundabout" && told.at(-1).maneuver.type === "roundabout") {
      told.at(-1).distance += step.distance;
    } else {
      told.push({ ...step });
    }
  }
  return told.map((step) => ({
    text: sentence(step) + (step.distance > 0 ? ` (${distance(step.distance)})` : ""),
    at: step.maneuver.location,
  }));
}
