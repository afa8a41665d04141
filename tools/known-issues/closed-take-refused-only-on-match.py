#!/usr/bin/env python3
# A `write` token takes from an empty bag that @OpenToWriters does not list.
# That should be refused. CONTROL=1 puts a tuple there first.

from harness.secured import CONTROL, Cluster, deploy, main, need, show

TYPES = "public record Order(long id) {} public record Receipt(long id) {}"
BAGS = "rules.bag(Order.class, ids, Order::id); rules.bag(Receipt.class, ids, Receipt::id);"
NO_MATCH = 3
RECEIPTS = "/v1/spaces/s/tuples/Receipt"


def trial(c: Cluster) -> bool:
    c.up()
    deploy(c, TYPES, BAGS, "@OpenToWriters({P.Order.class})")
    writer = c.add("app", "write", "s")
    if CONTROL:
        need(c.call(c.web(1), "POST", RECEIPTS, c.token(), [{"id": 1}])[0] == 200, "the write")
    done = show("the take", c.bb("take", "--space", "s", "Receipt", keys=writer, check=False))
    need(done.returncode == NO_MATCH or "role admin" in done.said, "no answer")
    return done.returncode == NO_MATCH


main(trial, nodes=1)
