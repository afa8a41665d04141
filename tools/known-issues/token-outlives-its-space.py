#!/usr/bin/env python3
# The token of a dropped space takes tuples from a new space of the same name.


from harness.secured import CONTROL, main, need


def trial(c):
    c.up()
    c.bb("deploy", "--space", "team", "--partitions", 1, c.examples / "Bank.java")
    token = c.token(c.add("old-team", "write", "team"))
    need(c.call(c.web(1), "DELETE", "/v1/spaces/team", c.token())[0] == 200, "the drop")
    name = "team2" if CONTROL else "team"
    c.bb("deploy", "--space", name, "--partitions", 1, c.examples / "Bank.java")
    accounts = f"/v1/spaces/{name}/tuples/Account"
    need(
        c.call(c.web(1), "POST", accounts, c.token(), [{"id": 1, "balance": 100}])[0] == 200,
        "the owner's write",
    )
    reply = c.call(c.web(1), "POST", accounts + "/take?id=1", token)
    print("the dropped space's token takes from the new one:", reply)
    need(reply[0] in (200, 401, 403), "no answer")
    return reply[0] == 200


main(trial, nodes=1)
