#!/usr/bin/env python3
# With a token for one space, another space's tab still shows the first one's tuples.
# CONTROL=1 uses a token that may read both.

from harness.browser import Browser, find, says
from harness.secured import CONTROL, Cluster, deploy, main, need

RECORDS = "record Note(long id, String text) {}"


def trial(c: Cluster) -> bool:
    c.up()
    for space in ("ours", "theirs"):
        deploy(c, RECORDS, "rules.table(Note.class, ids, Note::id);", space=space)
    notes = [{"id": 1, "text": "our note"}]
    reply = c.call(c.web(1), "POST", "/v1/spaces/ours/tuples/Note", c.token(), notes)
    need(reply[0] == 200, reply)
    with Browser() as page:
        page.send_token(c.token(c.add("reader", "read", None if CONTROL else "ours")))
        page.open(f"https://127.0.0.1:{c.web(1)}/#space=ours")
        page.need(says("#tuples", "our note"))
        tab = "#spaces a[href$=theirs]"
        if not CONTROL and not page.soon(find(tab)):
            return False
        page.click(tab)
        page.need(says("#spaces [aria-current=true]", "theirs"))
        return not page.soon("!" + says("body", "our note"))


main(trial, nodes=1)
