#!/usr/bin/env python3
# A row of a short list changes, and the dashboard keeps its old value.
# CONTROL=1 also adds a row, so that the list's length changes.

from harness.browser import Browser, says
from harness.one_node import CONTROL, PORT, deploy, judge, node, read, write

RECORDS = "record Note(long id, String text) {}"


def main() -> bool:
    node()
    deploy("s", RECORDS, "rules.table(Note.class, ids, Note::id);", 1)
    write("s", "Note", [{"id": 1, "text": "before"}])
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 1}/")
        page.need(says("#tuples", "before"))
        changed = {"id": 1, "text": "after"}
        write("s", "Note", [changed, {"id": 2, "text": "more"}] if CONTROL else [changed])
        assert changed in read("s", "Note")
        return not page.soon(says("#tuples", "after"))


judge(main)
