// The graph of rules, in three columns: what is read, the rules, what is emitted. A type that is
// both read and emitted appears twice, which keeps a cycle of rules from tangling the picture.
const WIDTH = 780;
const ROW = 56;
const BOX_HEIGHT = 44;
const TYPE_WIDTH = 150;
const RULE_WIDTH = 280;
const CAPTION_HEIGHT = 28;
const OTHERS_PER_ROW = 5;
const CHARACTER_WIDTH = 8.5;

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

/** A name that is too long loses its middle, since long names often differ only at an end. */
function label(x, y, width, name) {
  const half = Math.floor(width / CHARACTER_WIDTH / 2);
  const text = name.length > 2 * half ? `${name.slice(0, half)}…${name.slice(1 - half)}` : name;
  const made = shape("text", { x, y }, text);
  if (text !== name) made.append(shape("title", {}, name));
  return made;
}

function box(x, y, width, title, detail, kind) {
  const middle = x + width / 2;
  return [
    shape("rect", { x, y: y - BOX_HEIGHT / 2, width, height: BOX_HEIGHT, rx: 7, class: kind }),
    label(middle, y - 3, width, title),
    shape("text", { x: middle, y: y + 14, class: "quiet" }, detail),
  ];
}

function edge(fromX, fromY, toX, toY, kind) {
  const bend = (fromX + toX) / 2;
  return shape("path", {
    d: `M${fromX} ${fromY}C${bend} ${fromY} ${bend} ${toY} ${toX} ${toY}`,
    class: kind,
  });
}

/** Draws the graph, with each of its figures as `count` gives it. */
export function drawRules(svg, types, tuples, rules, count) {
  const emitted = [...new Set(rules.flatMap((rule) => rule.emits))];
  const inputs = rules.flatMap((rule) => [rule.trigger, ...rule.inputs.map((input) => input.type)]);
  const read = [...new Set(inputs)];
  // A program does not declare what its rules emit, so these may belong on the right, or nowhere.
  const others = types
    .map((type) => type.name)
    .filter((name) => !read.includes(name) && !emitted.includes(name));
  const height = ROW * Math.max(read.length, rules.length, emitted.length);
  const yOf = (column, item) => (height * (column.indexOf(item) + 0.5)) / column.length;
  const ruleX = (WIDTH - RULE_WIDTH) / 2;
  const rightX = WIDTH - TYPE_WIDTH - 1;
  const typeBox = (x, y, name) => {
    const kind = types.find((type) => type.name === name)?.kind.startsWith("table")
      ? "table"
      : "bag";
    return box(x, y, TYPE_WIDTH, name, `${kind} of ${count(tuples[name] ?? 0)}`, "");
  };
  const othersY = height + (others.length ? CAPTION_HEIGHT : 0);
  const otherBox = (name, i) =>
    typeBox(
      1 + ((i % OTHERS_PER_ROW) * (rightX - 1)) / (OTHERS_PER_ROW - 1),
      othersY + ROW * (Math.floor(i / OTHERS_PER_ROW) + 0.5),
      name,
    );
  const caption = others.length ? "No rule reads these, or has been seen to emit them:" : "";
  const ruleShapes = (rule) => {
    const y = yOf(rules, rule);
    const live = rule.rate > 0 ? "live" : "";
    const brief = (figure) => count(figure).replace("unknown", "?");
    const pace = rule.paused ? "paused" : `${brief(rule.rate)}/s`;
    return [
      edge(TYPE_WIDTH + 1, yOf(read, rule.trigger), ruleX, y, live),
      ...rule.inputs.map((input) => edge(TYPE_WIDTH + 1, yOf(read, input.type), ruleX, y, "input")),
      ...rule.emits.map((type) => edge(ruleX + RULE_WIDTH, y, rightX, yOf(emitted, type), live)),
      ...box(
        ruleX,
        y,
        RULE_WIDTH,
        rule.name,
        `${pace} · backlog ${brief(rule.backlog)} · waiting ${brief(rule.blocked)}`,
        "rule",
      ),
    ];
  };
  const bottom = othersY + ROW * Math.ceil(others.length / OTHERS_PER_ROW);
  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${Math.max(ROW, bottom)}`);
  svg.replaceChildren(
    ...rules.flatMap(ruleShapes),
    ...read.flatMap((name) => typeBox(1, yOf(read, name), name)),
    ...emitted.flatMap((name) => typeBox(rightX, yOf(emitted, name), name)),
    shape("text", { x: 1, y: othersY - 4, class: "quiet caption" }, caption),
    ...others.flatMap(otherBox),
  );
}
