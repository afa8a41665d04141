#!/usr/bin/env python3
# A name passes from one team to another, whose space is dropped too. Then the first team's backup
# is restored. Passes if the second team's token cannot take those tuples. CONTROL=1 makes the
# backup under another name.

from harness.secured import CONTROL, main, need


def trial(c):
    c.up()
    bank, accounts = c.examples / "Bank.java", "/v1/spaces/%s/tuples/Account"
    first = "other" if CONTROL else "team"
    c.bb("deploy", "--space", first, "--partitions", 1, bank)
    rows = [{"id": 1, "balance": 100}]
    need(c.call(c.web(1), "POST", accounts % first, c.token(), rows)[0] == 200, "the write")
    c.bb("backup", "--space", first, "first.backup")
    c.bb("drop", "--space", first)
    c.bb("deploy", "--space", "team", "--partitions", 1, bank)
    token = c.token(c.add("second-team", "write", "team"))
    c.bb("drop", "--space", "team")
    c.bb("restore", "first.backup", "--space", "team")
    reply = c.call(c.web(1), "POST", accounts % "team" + "/take?id=1", token)
    print("the second team's token takes from the first's backup:", reply)
    need(reply[0] in (200, 401, 403), "no answer")
    return reply[0] == 200


main(trial, nodes=1)
