#!/usr/bin/env python3
# In a space with runs, a deploy adds a field to a record inside a table's row.
# CONTROL=1 is the same program without runs.

from harness.one_node import CONTROL, deploy, judge, node, read, write

RECORDS = "record Address(%s) {} record User(long id, Address address) {}"
BODY = ("" if CONTROL else "rules.inRuns();") + "rules.table(User.class, ids, User::id);"


def main() -> bool:
    node()
    deploy("s", RECORDS % "String town", BODY, 1)
    write("s", "User", [{"id": 1, "address": {"town": "Ely"}}])
    try:
        deploy("s", RECORDS % "String town, long floor", BODY)
    except RuntimeError as refusal:
        if "cannot gain fields" not in str(refusal):
            raise
        print(refusal)
        return True
    assert read("s", "User") == [{"id": 1, "address": {"town": "Ely", "floor": 0}}]
    return False


judge(main)
