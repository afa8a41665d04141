#!/usr/bin/env python3
# The dashboard shows a BigDecimal with other digits than the space holds.
# CONTROL=1 writes amounts that a JavaScript number keeps.

from harness.browser import Browser, says
from harness.one_node import CONTROL, PORT, deploy, judge, node, write

RECORDS = "record Price(long id, String name, java.math.BigDecimal amount) {}"
AMOUNTS = ["99.99", "19.95"] if CONTROL else ["99999999999999.99", "19.90"]


def main() -> bool:
    node()
    deploy("s", RECORDS, "rules.table(Price.class, ids, Price::id);", 1)
    for key, amount in enumerate(AMOUNTS):
        write("s", "Price", '[{"id": %d, "name": "tea", "amount": %s}]' % (key, amount))
    with Browser() as page:
        page.open(f"http://127.0.0.1:{PORT + 1}/")
        page.need(says("#tuples", "tea"))
        shown = page.text("#tuples").split()
    print(shown)
    return any(amount not in shown for amount in AMOUNTS)


judge(main)
