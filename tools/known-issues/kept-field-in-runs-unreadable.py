#!/usr/bin/env python3
# A constructor wants low <= high. In a space with runs, JSON skips the added `low` and lowers
# `high`, while a rule that will raise `low` is paused. Passes if the table can still be read
# afterwards. CONTROL=1 leaves `high` above the raised value.

from harness.one_node import CONTROL, call, deploy, judge, node, ok, write

TABLE = "rules.inRuns(); var limits = rules.table(Limit.class, ids, Limit::id);"
RULE = """rules.rule("raise", rules.bag(Raise.class, ids, Raise::id)).with(limits.slot())
    .fire((it, row, _) -> row.set(new Limit(it.id(), 10, 20)));"""
GROWN = """record Raise(long id) {} public record Limit(long id, long low, long high) {
  public Limit { if (low > high) throw new IllegalArgumentException("low is above high"); }
}"""


def main() -> bool:
    node()
    deploy("s", "public record Limit(long id) {}", TABLE, 1)
    deploy("s", GROWN, TABLE + RULE)
    ok("POST", "s/rules/raise/pause")
    write("s", "Raise", [dict(id=1)])
    assert not ok("POST", "s/await?wait_ms=2000")["finished"]
    print(call("POST", "s/tuples/Limit", [dict(id=1, high=15 if CONTROL else 5)]))
    ok("POST", "s/rules/raise/resume")
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    status, reply = call("GET", "s/tuples/Limit")
    print(status, reply)
    assert status in (200, 400)
    return status == 400


judge(main)
