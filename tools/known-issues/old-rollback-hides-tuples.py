#!/usr/bin/env python3
# The `rollback` of 0.5.0, whose bin folder is $OLD, leaves out a table that has rows.
# CONTROL=1 uses this release's command, which refuses.

import os
from pathlib import Path

from harness.secured import CONTROL, Cluster, deploy, main, need, show

TYPES = "record Memo(long id) {} record Account(long id) {}"
FIRST = "rules.bag(Memo.class, ids, Memo::id);"
ACCOUNTS = "/v1/spaces/s/tuples/Account"


def trial(c: Cluster) -> bool:
    new, old = c.bin, Path(os.environ["OLD"])
    c.bin = old
    c.up()
    c.stop(1)
    c.bin = new
    c.up()
    deploy(c, TYPES, FIRST)
    deploy(c, TYPES, FIRST + "rules.table(Account.class, ids, Account::id);")
    need(c.call(c.web(1), "POST", ACCOUNTS, c.token(), [{"id": 1}])[0] == 200, "the write")
    if not CONTROL:
        c.bin = old
    done = show("the rollback", c.bb("rollback", "--space", "s", check=False))
    status, _ = show("the accounts", c.call(c.web(1), "GET", ACCOUNTS, c.token()))
    if done.returncode:
        need(status == 200 and "Account" in done.said, "it failed for another reason")
    return done.returncode == 0


main(trial, nodes=1)
