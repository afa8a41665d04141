#!/usr/bin/env python3
# A deploy adds a deadline, and a rule that cancels at it if another row has a certain status. An
# older client leaves the field out. Passes unless its order is confirmed and then cancelled.
# CONTROL=1 gives the field.

from harness.cluster import CONTROL, Cluster, main

PROGRAM = """record Order(long id%s) {} record Bill(long id, String status) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var orders = r.bag(Order.class, ids, Order::id);
  var bills = r.table(Bill.class, ids, Bill::id);
  %s
}"""
CANCEL = """r.rule("cancel", orders).at(Order::due).with(bills.existing(Order::id))
  .when((order, bill) -> bill.get().status().equals("open")).fire((order, bill, out) -> {});"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % ("", ""), 1)[0] == 200
        assert c.deploy("s", PROGRAM % (", Instant due", CANCEL))[0] == 200
        c.write("s", "Bill", [{"id": 1, "status": "open"}])
        order = {"id": 1} | ({"due": "2999-01-01T00:00:00Z"} if CONTROL else {})
        status = c.call("POST", "/v1/spaces/s/tuples/Order", [order])[0]
        assert c.finish("s")["finished"]
        return status == 200 and not c.read("s", "Order")


main(test)
