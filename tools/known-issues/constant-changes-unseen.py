#!/usr/bin/env python3
# Rules change a constant in ways that have no guard, so the same trigger gets different answers.
# CONTROL=1 has each task make the object for itself.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

TABLE = ",".join(str(1000 + i) for i in range(6000))

# A constant's type, how it is made, and the body of a method that gets it as `it`.
CASES = {
    "order": (
        "Map<Integer, Integer>",
        "new LinkedHashMap<>(4, 1, true) {{ put(1, 1); put(2, 2); }}",
        "return it.get(it.keySet().iterator().next());",
    ),
    "large": (
        "int[]",
        "new int[1]",
        "int[] table = {%s}; return List.of(it, table).stream().toList().get(0)[0]++;" % TABLE,
    ),
    "reference": (
        "Random",
        "new Random(1)",
        "java.util.function.BiFunction<Integer, Random, Number> make = java.math.BigInteger::new;"
        " return make.apply(30, it).intValue();",
    ),
}
RULES = """var answers = rules.bag(Answer.class, ids, Answer::id);
rules.rule("ask", rules.bag(Ask.class, ids, Ask::id))
    .fire((ask, out) -> out.emit(answers, new Answer(ask.id(), use(%s))));"""


def main() -> bool:
    node()
    differs = False
    for space, (kind, made, body) in CASES.items():
        members = (
            "record Ask(long id) {} record Answer(long id, int value) {}"
            f" static {kind} make() {{ return {made}; }} static final {kind} SHARED = make();"
            f" static int use({kind} it) {{ {body} }}"
        )
        deploy(space, members, RULES % ("make()" if CONTROL else "SHARED"), 1)
        write(space, "Ask", [{"id": 1}, {"id": 1}])
        assert ok("POST", space + "/await?wait_ms=60000")["finished"]
        values = {it["value"] for it in read(space, "Answer")}
        print(space, values)
        differs |= len(values) > 1
    return differs


judge(main)
