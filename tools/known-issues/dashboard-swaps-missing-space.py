#!/usr/bin/env python3
# The dashboard's address names a space that does not exist. Passes if the page shows no other
# space's tuples, or names the missing one. CONTROL=1 makes that space.

from harness.browser import Browser, says
from harness.one_node import CONTROL, PORT, deploy, judge, node, write

RECORDS = "record Note(long id, String text) {}"


def main() -> bool:
    node()
    for space in ["other", "wanted"] if CONTROL else ["other"]:
        deploy(space, RECORDS, "rules.table(Note.class, ids, Note::id);", 1)
    write("other", "Note", [{"id": 1, "text": "elsewhere"}])
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 1}/#space=wanted")
        page.need(says("#spaces", "other"))
        return page.soon(says("#tuples", "elsewhere")) and "wanted" not in page.text("body")


judge(main)
