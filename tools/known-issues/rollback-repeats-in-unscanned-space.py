#!/usr/bin/env python3
# A keyed rollback, a backup, a restore, a new deploy, and then the rollback's repeat. Nobody has
# scanned the space before the backup. Passes if the new deploy stays. CONTROL=1 scans it once.

import subprocess

from harness.one_node import BIN, CONTROL, ENV, deploy, judge, node, ok, read, write


def version(space: str, number: int, partitions: int | None = None) -> str:
    records = f"public record User(long id) {{}} static final int VERSION = {number};"
    return deploy(space, records, "rules.table(User.class, ids, User::id);", partitions)["program"]


def main() -> bool:
    node()
    version("s", 1, 4)
    if CONTROL:
        read("s", "User")
    version("s", 2)
    ok("POST", "s/rollback", key="back")
    write("s", "User", [dict(id=1)])
    for verb, space in ("backup", "s"), ("restore", "copy"):
        command = [f"{BIN}/blackboard", verb, "--space", space, "s.backup"]
        subprocess.run(command, env=ENV, check=True)
    mended = version("copy", 3)
    reply = ok("POST", "copy/rollback", key="back")
    print("deployed", mended, "and the repeat gives", reply)
    return ok("GET", "copy")["program"] != mended


judge(main)
