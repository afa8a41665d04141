#!/usr/bin/env python3
# A bag fills its node, and a deploy adds an expiry that would empty it.
# CONTROL=1 writes only one batch.

from harness.cluster import CONTROL, Cluster, main

BATCH = 20_000
PROGRAM = """record Memo(long id) {}
public void define(Rules r) { r.bag(Memo.class, r.hashed(Long.class), Memo::id)%s; }"""
MEMOS = "/v1/spaces/s/tuples/Memo"


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="200m") as c:
        assert c.deploy_cli("s", PROGRAM % "", "--partitions", "2")[0] == 0
        for first in range(0, BATCH if CONTROL else 500 * BATCH, BATCH):
            status, reply = c.call("POST", MEMOS, [{"id": first + i} for i in range(BATCH)])
            if status != 200:
                print(first, "tuples, then", status, reply)
                break
        expiring = PROGRAM % ".expireAfter(Duration.ofSeconds(1))"
        code, said = c.deploy_cli("s", expiring, "--expire-rows")
        print(said)
        if code:
            assert "tasks for the stored tuples" in said
            return True
        c.until("an empty bag", lambda: c.call("GET", MEMOS + "/count") == (200, {"count": 0}))
        return False


main(test)
