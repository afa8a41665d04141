#!/usr/bin/env python3
# A rule stores an array's identity hash. `deploy` must refuse it, or equal inputs must give equal
# results. CONTROL=1 hashes the array's contents.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = "record Parcel(long id, int[] sizes) {} record Shelf(long id, int number) {}"
RULES = """var shelves = rules.bag(Shelf.class, ids, Shelf::id);
rules.rule("shelve", rules.bag(Parcel.class, ids, Parcel::id))
    .fire((it, out) -> out.emit(shelves, new Shelf(it.id(), %s)));"""
HASH = "Arrays.hashCode(it.sizes())" if CONTROL else "it.sizes().hashCode()"


def main() -> bool:
    node()
    try:
        deploy("s", RECORDS, RULES % HASH, 1)
    except RuntimeError as refusal:
        if CONTROL or "hash" not in str(refusal):
            raise
        print(refusal)
        return False
    write("s", "Parcel", [{"id": 1, "sizes": [2, 3]}] * 2)
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    first, second = read("s", "Shelf")
    print(first, second)
    return first != second


judge(main)
