#!/usr/bin/env python3
# A constructor wants low <= high. JSON skips the added `low`, and gives a `high` below the stored
# one. Passes if the table can still be read afterwards. CONTROL=1 gives a `high` above it.

from harness.one_node import CONTROL, call, deploy, judge, node, write

TABLE = "rules.table(Limit.class, ids, Limit::id);"
GROWN = """public record Limit(long id, long low, long high) {
  public Limit { if (low > high) throw new IllegalArgumentException("low is above high"); }
}"""


def main() -> bool:
    node()
    deploy("s", "public record Limit(long id) {}", TABLE, 2)
    deploy("s", GROWN, TABLE)
    write("s", "Limit", [dict(id=key, low=10, high=20) for key in range(3)])
    print(call("POST", "s/tuples/Limit", [dict(id=1, high=15 if CONTROL else 5)]))
    status, reply = call("GET", "s/tuples/Limit")
    print(status, reply)
    assert status in (200, 400)
    return status == 400


judge(main)
