#!/usr/bin/env python3
# flake8: noqa: E501,E731
# An unusable `https.p12` also holds back a good `ca.pem` and `member.p12`, so a retired key stays
# the owner, and no message names the file.
# CONTROL=1 gives the same https.p12 the usual password.

import os
import shutil
import subprocess
import time

from harness.secured import CONTROL, main, need, outside_key, until


def trial(c):
    c.up()
    old, new = c.dir / "old", c.dir / "new"
    shutil.copytree(c.keys, old)
    c.bb("credentials", new)
    shutil.copy(
        new / "token", old / "token"
    )  # The node does not know this token, so only a key can let a command in.
    web, _ = outside_key(c)
    if not CONTROL:
        subprocess.run(
            "openssl pkcs12 -export -in public.pem -inkey public.key -certfile public-ca.pem -passout pass:another -out public.p12".split(),
            cwd=c.dir,
            check=True,
        )

    def put(name, data):
        (c.dir / "next").write_bytes(data)
        os.chmod(c.dir / "next", 0o600)
        os.replace(c.dir / "next", c.keys / name)

    seen = len(c.log("node1"))
    both = (old / "ca.pem").read_bytes() + (new / "ca.pem").read_bytes()
    (old / "ca.pem").write_bytes(both)
    put("ca.pem", both)
    time.sleep(3)
    put("https.p12", web.read_bytes())
    put("member.p12", (new / "member.p12").read_bytes())
    time.sleep(3)
    put("ca.pem", (new / "ca.pem").read_bytes())
    time.sleep(8)
    print(c.log("node1")[seen:])
    ask = lambda keys: c.bb(
        "access",
        "add",
        "by-" + keys.name,
        "--role",
        "read",
        "--all-spaces",
        "--out",
        c.dir / ("by-" + keys.name),
        keys=keys,
        check=False,
    )
    retired, fresh = ask(old), ask(new)
    print(
        f"the retired key: exit {retired.returncode}: {retired.said}\nthe new key: exit {fresh.returncode}: {fresh.said}"
    )
    need(
        {retired.returncode, fresh.returncode} <= {0, 1}
        and 0 in (retired.returncode, fresh.returncode),
        "no key works",
    )
    if retired.returncode == 0:
        print(c.bb("cluster", "status", keys=old, check=False).said)
        seen = len(c.log("node1"))
        c.stop(1)
        c.start(1)
        until(lambda: c.nodes[1].poll() is not None, 10)
        print("a restart: exit", c.nodes[1].poll(), c.log("node1")[seen:])
    return retired.returncode == 0 or fresh.returncode != 0


main(trial, nodes=1)
