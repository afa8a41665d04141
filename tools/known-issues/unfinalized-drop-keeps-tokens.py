#!/usr/bin/env python3
# A space is dropped before `cluster finalize`, and the owner later deploys another of its name.
# Passes if the first one's token cannot take from it. CONTROL=1 finalizes before the drop.

from harness.secured import CONTROL, Cluster, main, need, show

ACCOUNTS = "/v1/spaces/team/tuples/Account"


def trial(c: Cluster) -> bool:
    c.bb("credentials", c.keys)
    c.start(1, "--level", 5)
    c.ready(1)
    deploy = ("deploy", "--space", "team", "--partitions", 1, c.examples / "Bank.java")
    c.bb(*deploy)
    token = c.token(c.add("old-team", "write", "team"))
    if CONTROL:
        c.bb("cluster", "finalize")
    need(c.call(c.web(1), "DELETE", "/v1/spaces/team", c.token())[0] == 200, "the drop")
    if not CONTROL:
        c.bb("cluster", "finalize")
    c.bb(*deploy)
    account = {"id": 1, "balance": 100}
    need(c.call(c.web(1), "POST", ACCOUNTS, c.token(), [account])[0] == 200, "the owner's write")
    status, _ = show("the old token's take", c.call(c.web(1), "POST", ACCOUNTS + "/take", token))
    need(status in (200, 401, 403), "no answer")
    return status == 200


main(trial, nodes=1)
