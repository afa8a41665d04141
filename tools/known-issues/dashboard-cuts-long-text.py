#!/usr/bin/env python3
# The end of a long text is nowhere in the dashboard's table, not even in a hint for the pointer.
# CONTROL=1 keeps the text under 160 characters.

from harness.browser import Browser, find, says
from harness.one_node import CONTROL, PORT, deploy, judge, node, write

RECORDS = "record Note(long id, String text) {}"
TEXT = "word " * (20 if CONTROL else 40) + "finale"


def main() -> bool:
    node()
    deploy("s", RECORDS, "rules.table(Note.class, ids, Note::id);", 1)
    write("s", "Note", [{"id": 1, "text": TEXT}])
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 1}/")
        page.need(says("#tuples", "word"))
        return "finale" not in page.run(f"{find('#tuples')}.outerHTML")


judge(main)
