#!/usr/bin/env python3
# The next page of a scan must be served after a deploy that moves no tuple. CONTROL=1 deploys the
# same key function again.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Order(long customer, long id) {}
record Edition%d(long id) {}
public void define(Rules r) { r.bag(Order.class, r.hashed(Long.class), %s); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % (1, "Order::customer"))[0] == 200
        c.write("s", "Order", [{"customer": 7, "id": i} for i in range(30)])
        first = c.must("GET", "/v1/spaces/s/tuples/Order?customer=7&page_size=20")
        key = "Order::customer" if CONTROL else "order -> Math.abs(order.customer())"
        assert c.deploy("s", PROGRAM % (2, key))[0] == 200
        status, second = c.call("GET", first["next"][first["next"].index("/v1/") :])
        print(status, second)
        assert status in (200, 400)
        return status == 400 or len(first["tuples"] + second["tuples"]) != 30


main(test)
