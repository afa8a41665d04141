#!/usr/bin/env python3
# A space is dropped, and the owner starts a standby of that name with --no-keep-tokens. Passes
# unless the dropped space's admin token can promote it. CONTROL=1 revokes that token first.

import time

from harness.secured import CONTROL, deploy, main, need


def trial(c) -> bool:
    c.up()
    deploy(c, "record Row(long id) {}", "rules.table(Row.class, ids, Row::id);")
    former = c.add("former", "admin", "s")
    follower = c.spawn("follower", "blackboard", "backup", "--space", "s", "--follow", "target")
    time.sleep(10)
    follower.terminate()
    follower.wait()
    c.bb("drop", "--space", "s")
    if CONTROL:
        c.bb("access", "revoke", "former")
    standby = c.spawn(
        "standby", "blackboard", "restore", "--space", "s", "--no-keep-tokens", "--follow", "target"
    )
    time.sleep(10)
    need(standby.poll() is None, c.log("standby"))
    print(c.bb("promote", "--space", "s", keys=former, check=False).said)
    time.sleep(5)
    print(c.log("standby"))
    return c.bb("count", "Row", "--space", "s", check=False).returncode == 0


main(trial, nodes=1)
