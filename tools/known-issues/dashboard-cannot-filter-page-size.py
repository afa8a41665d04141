#!/usr/bin/env python3
# The dashboard's filter for a field named page_size does not find the row with that value.
# CONTROL=1 names the field otherwise.

from harness.browser import Browser, says
from harness.one_node import CONTROL, PORT, deploy, judge, node, write

FIELD = "paper_size" if CONTROL else "page_size"
RECORDS = "record Book(long id, String title, long %s) {}" % FIELD


def main() -> bool:
    node()
    deploy("s", RECORDS, "rules.table(Book.class, ids, Book::id);", 1)
    write("s", "Book", [{"id": 1, "title": "atlas", FIELD: 3}, {"id": 2, "title": "ode", FIELD: 5}])
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 1}/")
        page.need(says("#tuples", "ode"))
        page.fill(f"#filters [placeholder={FIELD}]", "3")
        page.click("#browse [type=submit]")
        return not page.soon(f"{says('#tuples', 'atlas')} && !{says('#tuples', 'ode')}")


judge(main)
