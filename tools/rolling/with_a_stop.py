#!/usr/bin/env python3
"""Upgrades real clusters from below the floor, which cannot be rolled, with a stop.

First it tries to mix the releases in each way. That must be refused with the upgrade step, and
change nothing. A node that has only slept through the last upgrade must join.
"""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from release import HOME, Broken, Release, check_out, require, wait_for

STEP = "first upgrade the cluster to 0.7.0 and finalize that, or stop every node"
NEW = Release("new", HOME)


class Cluster:
    """Three nodes with a bank, whose accounts are counted after each step."""

    def __init__(self, folder: Path, first: Release) -> None:
        self.folder, self.first, self.accounts = folder, first, 0
        os.environ.update(BLACKBOARD_CLUSTER=str(folder), BLACKBOARD_SPACE="bank")
        first.run("blackboard", "cluster", "up", "--nodes", 3, "--memory", 500, "--port", 0)
        first.run("blackboard", "deploy", first.folder / "examples/Bank.java")
        self.add_account_and_count(first)

    def status(self, release: Release) -> dict[str, Any]:
        return json.loads(release.attempt("blackboard", "cluster", "status", "--json").stdout)

    def await_health(self, release: Release) -> None:
        wait_for("the cluster to heal", lambda: self.status(release)["healthy"])

    def add_account_and_count(self, release: Release) -> None:
        self.accounts += 1
        account = json.dumps({"id": self.accounts, "balance": 1})
        release.run("blackboard", "write", "Account", account)
        count = int(release.run("blackboard", "count", "Account"))
        require(count == self.accounts, f"there are {count} accounts of {self.accounts}")

    def stop(self, node: int, release: Release) -> None:
        os.kill(int((self.folder / f"node-{node}.pid").read_text()), signal.SIGTERM)
        wait_for("the node to stop", lambda: not self.status(release)["nodes"][node - 1]["pid"])

    def files(self, node: int) -> dict[str, bytes]:
        return {it.name: it.read_bytes() for it in (self.folder / f"node-{node}").iterdir()}


def expect_refusal(reason: str, release: Release, *words: object) -> None:
    done = release.attempt("blackboard", *words)
    require(done.returncode and reason in done.stderr, f"{words}: {done.stdout}{done.stderr}")


def refuse_to_mix(cluster: Cluster, old: Release) -> None:
    expect_refusal(STEP, NEW, "cluster", "roll")
    expect_refusal(STEP, NEW, "write", "Account", '{"id":99,"balance":1}')
    cluster.stop(3, old)
    before = cluster.files(3)
    expect_refusal(STEP, NEW, "cluster", "up", "--only", 3)
    require(cluster.files(3) == before, "the node that was upgraded too early changed its folder")
    cluster.add_account_and_count(old)
    old.run("blackboard", "cluster", "up")
    cluster.await_health(old)
    cluster.add_account_and_count(old)


def stop_and_upgrade(cluster: Cluster) -> None:
    old = cluster.first
    refuse_to_mix(cluster, old)
    old.run("blackboard", "cluster", "down")
    NEW.run("blackboard", "cluster", "up")
    require(cluster.status(NEW)["level"] == 7, "the level has not risen to the floor")
    expect_refusal("only 0.7.0 works", NEW, "cluster", "roll", "--back-to", old.folder)
    expect_refusal("install the new release", old, "write", "Account", '{"id":99,"balance":1}')
    cluster.add_account_and_count(NEW)
    NEW.run("blackboard", "cluster", "finalize")
    require(cluster.status(NEW)["level"] == 8, "the level has not risen")
    cluster.add_account_and_count(NEW)


def sleep_through_finalize(last: Release, cluster: Cluster) -> None:
    """The last release is not finalized at first. Node 3 then gets back its folder of that time."""
    last.run("blackboard", "cluster", "roll")
    refuse_to_mix(cluster, last)
    cluster.stop(3, last)
    data, asleep = cluster.folder / "node-3", cluster.folder.with_name("asleep")
    shutil.copytree(data, asleep)
    last.run("blackboard", "cluster", "up")
    last.run("blackboard", "cluster", "finalize")
    cluster.add_account_and_count(last)
    cluster.stop(3, last)
    shutil.rmtree(data)
    asleep.rename(data)
    NEW.run("blackboard", "cluster", "up", "--only", 3)
    cluster.await_health(NEW)
    cluster.stop(1, NEW)
    cluster.add_account_and_count(NEW)


def passes(name: str, first: Release, check: Callable[[Cluster], None]) -> bool:
    work = Path(tempfile.mkdtemp(prefix="stopping-"))
    try:
        check(Cluster(work / "cluster", first))
    except Broken as broken:
        print(f"BROKEN: {name}: {broken}\nThe logs are kept in {work}")
        return False
    finally:
        first.attempt("blackboard", "cluster", "down")
        NEW.attempt("blackboard", "cluster", "down")
    shutil.rmtree(work)
    print(f"{name} has passed", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--releases", type=Path, help="holds 0.6.0 and so on, unpacked; default: from the history")
    add("versions", nargs="*", default=["0.6.0"], help="to upgrade from: 0.4.0 to 0.6.0 (default)")
    options = parser.parse_args()
    releases = {}
    for version in {*options.versions, "0.6.0", "0.7.0"}:
        folder = options.releases / version if options.releases else check_out(version)
        if folder is None:
            print(f"upgrade with a stop: skipped; the history lacks {version}", file=sys.stderr)
            return 0
        releases[version] = Release(version, folder.resolve())
    os.environ.pop("BLACKBOARD_CREDENTIALS", None)
    checks = [(f"The upgrade from {it}", releases[it], stop_and_upgrade) for it in options.versions]
    sleeper = partial(sleep_through_finalize, releases["0.7.0"])
    checks.append(("The return of a node that slept", releases["0.6.0"], sleeper))
    return 0 if all(passes(*check) for check in checks) else 1


if __name__ == "__main__":
    sys.exit(main())
