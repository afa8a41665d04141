#!/usr/bin/env python3
# flake8: noqa: E501
# Two different writes under one key: the first leaves an added field alone, and the second sets it to 0.
# The second must be refused, or take effect. CONTROL=1 sets it to 1.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Account(long id, long balance%s) {}
public void define(Rules r) { r.table(Account.class, r.hashed(Long.class), Account::id); }"""


def test(folder):
    with Cluster(folder, 1) as c:
        if [c.deploy("s", PROGRAM % more, 2)[0] for more in ("", ", long credit")] != [200, 200]:
            raise Harness("a deploy failed")
        path = "/v1/spaces/s/tuples/Account"
        c.write("s", "Account", [{"id": 1, "balance": 1, "credit": 500}])
        c.must("POST", path, [{"id": 1, "balance": 7}], key="k")
        second = [{"id": 1, "balance": 7, "credit": 1 if CONTROL else 0}]
        reply = c.call("POST", path, second, key="k")
        rows = c.read("s", "Account")
        print("wrote", second, "got", reply, "stored", rows)
        return reply[0] == 200 and rows != second


main(test)
