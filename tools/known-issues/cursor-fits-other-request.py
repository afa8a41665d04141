#!/usr/bin/env python3
# The cursor of a page of one type is sent with a read of another type. Passes if that read is
# refused, or gives all of its type's tuples. CONTROL=1 sends the cursor with its own type.

from harness.one_node import CONTROL, call, deploy, judge, node, ok, read, write


def main() -> bool:
    node()
    deploy(
        "s",
        "record A(long id) {} record B(long id) {}",
        "rules.bag(A.class, ids, A::id); rules.bag(B.class, ids, B::id);",
        4,
    )
    for kind in "AB":
        write("s", kind, [{"id": i} for i in range(30)])
    first = ok("GET", "s/tuples/A?page_size=10")
    query = first["next"].split("?")[1]
    kind = "A" if CONTROL else "B"
    if not CONTROL and call("GET", f"s/tuples/B?{query}")[0] == 400:
        return False
    rows = (first["tuples"] if CONTROL else []) + read("s", kind, query)
    print("got", len(rows), "of the 30 tuples of", kind)
    return sorted(row["id"] for row in rows) != list(range(30))


judge(main)
