#!/usr/bin/env python3
# A tuple is 20 s old when its space is backed up and restored. A deploy then adds an expiry of
# 20 s, which must delete it at once. CONTROL=1 deploys into the original space.

import time

from harness.cluster import CONTROL, Cluster, main

AGE_SECONDS = 20
PROGRAM = """record Memo(long id) {}
public void define(Rules r) { r.bag(Memo.class, r.hashed(Long.class), Memo::id)%s; }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % "", 1)[0] == 200
        c.write("s", "Memo", [{"id": 1}])
        time.sleep(AGE_SECONDS)
        assert c.cli("backup", "s.backup", "--space", "s")[0] == 0
        assert c.cli("restore", "s.backup", "--space", "copy")[0] == 0
        space = "s" if CONTROL else "copy"
        assert c.read(space, "Memo")
        expiry = f".expireAfter(Duration.ofSeconds({AGE_SECONDS}))"
        assert c.deploy_cli(space, PROGRAM % expiry, "--expire-rows")[0] == 0
        began = time.monotonic()
        c.until("the expiry", lambda: not c.read(space, "Memo"))
        late = time.monotonic() - began
        print(f"the tuple expired {late:.1f} s after the deploy")
        return late > 5


main(test)
