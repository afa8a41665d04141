#!/usr/bin/env python3
# A deploy adds a deadline to a record, and a rule that cancels at it. An older client then leaves
# the field out. Passes unless its order is confirmed and then cancelled. CONTROL=1 gives the field.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Order(long id%s) {}
public void define(Rules r) {
  var orders = r.bag(Order.class, r.hashed(Long.class), Order::id);
  %s
}"""
CANCEL = 'r.rule("cancel", orders).at(Order::due).fire((order, out) -> {});'


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % ("", ""), 1)[0] == 200
        assert c.deploy("s", PROGRAM % (", Instant due", CANCEL))[0] == 200
        order = {"id": 1} | ({"due": "2999-01-01T00:00:00Z"} if CONTROL else {})
        status = c.call("POST", "/v1/spaces/s/tuples/Order", [order])[0]
        assert c.finish("s")["finished"]
        return status == 200 and not c.read("s", "Order")


main(test)
