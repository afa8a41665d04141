#!/usr/bin/env python3
"""Upgrades a real cluster of 0.4.0, which cannot be rolled, with a stop.

First it tries to mix the two releases in each way. That must be refused with the upgrade step, and
do no harm.
"""

import json
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

from release import HOME, Broken, Release, check_out, require, wait_for

STEP = "first upgrade every process to 0.5.0"


class Upgrade:
    def __init__(self, folder: Path, old: Path) -> None:
        self.folder, self.accounts = folder, 0
        self.old, self.new = Release("old", old), Release("new", HOME)

    def run(self) -> None:
        old, new = self.old, self.new
        old.run("blackboard", "cluster", "up", "--nodes", 3, "--memory", 500, "--port", 0)
        old.run("blackboard", "deploy", old.folder / "examples/Bank.java")
        self.add_account_and_count(old)

        self.expect_step(new, "cluster", "roll")
        self.restart_last_node(new)
        log = self.folder / "node-1.log"
        wait_for("an old node to be told the step", lambda: STEP in log.read_text())
        self.add_account_and_count(old)
        self.restart_last_node(old)
        wait_for("the old cluster to heal", lambda: self.status(old)["healthy"])
        self.add_account_and_count(old)

        old.run("blackboard", "cluster", "down")
        new.run("blackboard", "cluster", "up")
        self.expect_step(new, "cluster", "roll", "--back-to", old.folder)
        self.expect_step(old, "write", "Account", '{"id":99,"balance":1}')
        self.add_account_and_count(new)
        new.run("blackboard", "cluster", "finalize")
        require(self.status(new)["level"] == 6, "the level has not risen")
        self.add_account_and_count(new)

    def status(self, release: Release) -> dict[str, Any]:
        return json.loads(release.attempt("blackboard", "cluster", "status", "--json").stdout)

    def expect_step(self, release: Release, *words: object) -> None:
        done = release.attempt("blackboard", *words)
        require(done.returncode and STEP in done.stderr, f"{words}: {done.stdout}{done.stderr}")

    def add_account_and_count(self, release: Release) -> None:
        self.accounts += 1
        account = json.dumps({"id": self.accounts, "balance": 1})
        release.run("blackboard", "write", "Account", account)
        count = int(release.run("blackboard", "count", "Account"))
        require(count == self.accounts, f"there are {count} accounts of {self.accounts}")

    def restart_last_node(self, release: Release) -> None:
        os.kill(int((self.folder / "node-3.pid").read_text()), signal.SIGTERM)
        wait_for("node 3 to stop", lambda: not self.status(self.old)["nodes"][2]["pid"])
        release.attempt("blackboard", "cluster", "up", "--only", 3)


def main() -> int:
    old = check_out("0.4.0")
    if old is None:
        print("upgrade with a stop: skipped, since the history lacks 0.4.0", file=sys.stderr)
        return 0
    work = Path(tempfile.mkdtemp(prefix="stopping-"))
    upgrade = Upgrade(work / "cluster", old)
    os.environ.pop("BLACKBOARD_CREDENTIALS", None)
    os.environ.update(BLACKBOARD_CLUSTER=str(upgrade.folder), BLACKBOARD_SPACE="bank")
    try:
        upgrade.run()
    except Broken as broken:
        print(f"BROKEN: {broken}\nThe logs are kept in {work}")
        return 1
    finally:
        upgrade.new.attempt("blackboard", "cluster", "down")
    shutil.rmtree(work)
    print("The upgrade with a stop has passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
