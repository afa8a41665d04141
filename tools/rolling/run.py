#!/usr/bin/env python3
"""Rolls a real cluster from 0.7.0 to this build, back, forward again, and finalizes it.

Clients and Meridian services of both releases work meanwhile. It fails if any request fails or any
answer is wrong, and then keeps its folder. docs/internals/testing.md has examples.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from bank import Bank
from release import HOME, Broken, Release, check_out, require, wait_for
from roads import Roads

BEGAN = time.monotonic()


def say(line: str) -> None:
    print(f"{time.monotonic() - BEGAN:5.0f} s  {line}", flush=True)


class Upgrade:
    def __init__(self, work: Path, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options, self.folder = options, work / "cluster"
        self.old, self.new = Release("old", options.old.resolve()), Release("new", HOME)
        self.where = "--cluster", self.folder
        sizes = "--nodes", options.nodes, "--memory", options.memory, "--port", 0
        cleanup.callback(self.new.attempt, "blackboard", "cluster", "down", *self.where)
        self.cluster(self.old, "up", *sizes)
        self.bank = Bank(self.folder, self.status()["nodes"][0]["http"], self.old)
        cleanup.callback(self.bank.close)
        self.roads = Roads(self.folder, self.old, self.new, options) if options.edges else None
        if self.roads:
            cleanup.callback(self.roads.close)

    def cluster(self, release: Release, verb: str, *words: object) -> str:
        return release.run("blackboard", "cluster", verb, *self.where, *words)

    def status(self, release: Release | None = None) -> dict[str, Any]:
        return json.loads(self.cluster(release or self.new, "status", "--json"))

    def run(self) -> None:
        old, new = self.old, self.new
        self.bank.start_teller(old)
        self.bank.start_teller(new)
        self.expect_refusal("the earlier release still runs")
        self.step("Forward, under old services", (old, old), lambda: self.cluster(new, "roll"))
        self.expect_refusal("clients or Meridian services of the earlier release")
        if not self.options.plain:
            self.step("The new release deploys and loads", (old, new), lambda: self.deploy(new))
        self.step("Back, under mixed services", (old, new), self.go_back)
        if not self.options.plain:
            self.step("The old release deploys and loads", (old, new), lambda: self.deploy(old))
        self.step("Forward again", (old, new), self.go_forward)
        self.bank.stop_teller(old)
        self.step("Finalizing", (new, new), self.finalize)
        if not self.options.plain:
            self.step("The new release deploys and loads", (new, new), lambda: self.deploy(new))
            self.step("An old node returns", (new, new), self.meet_old_node)
        self.bank.stop_teller(new)
        say(f"The bank: {self.bank.audit()}")

    def step(self, name: str, services: tuple[Release, Release], act: Callable[[], Any]) -> None:
        say(name)
        if self.roads:
            self.roads.serve(*services)
            for line in self.roads.drive_during(act):
                say(f"  {line}")
        else:
            act()
        self.bank.check_tellers()

    def expect_refusal(self, reason: str) -> None:
        done = self.new.attempt("blackboard", "cluster", "finalize", *self.where)
        require(done.returncode and reason in done.stderr, f"finalize: {done.stdout}{done.stderr}")

    def deploy(self, release: Release) -> None:
        self.bank.deploy(release)
        if self.roads:
            self.roads.load(release, "--replace")

    def go_back(self) -> None:
        self.move_all(self.old, "--back-to", self.old.folder)
        wait_for("the old release to find it healthy", lambda: self.status(self.old)["healthy"])

    def go_forward(self) -> None:
        self.move_all(self.new)

    def move_all(self, release: Release, *how_to_roll: object) -> None:
        """The first node to move loses its disk, so each release rebuilds from the other's data."""
        if self.options.plain:
            self.cluster(self.new, "roll", *how_to_roll)
            return
        for number in range(1, self.options.nodes + 1):
            node = self.stop(number)
            if number == 1:
                shutil.rmtree(node["data"])
            self.cluster(release, "up", "--only", number)
            wait_for(f"node {number} to catch up", lambda: self.status()["healthy"])

    def stop(self, number: int) -> dict[str, Any]:
        question = "blackboard", "cluster", "can-stop", *self.where, number
        wait_for(f"leave to stop node {number}", lambda: not self.new.attempt(*question).returncode)
        node = self.status()["nodes"][number - 1]
        os.kill(node["pid"], signal.SIGTERM)
        wait_for(f"node {number} to stop", lambda: not self.status()["nodes"][number - 1]["pid"])
        return node

    def finalize(self) -> None:
        require(self.status()["level"] == 7, "the level rose by itself")
        self.cluster(self.new, "finalize")
        require(self.status()["level"] == 8, "the level has not risen")
        # A fresh teller repeats, at the new level, keyed calls that were made at the old one.
        self.bank.stop_teller(self.new)
        self.bank.start_teller(self.new)

    def meet_old_node(self) -> None:
        """It can take no part, on its own folder or on an empty one, and it harms neither."""
        last = self.options.nodes
        data, aside = Path(self.stop(last)["data"]), self.folder.with_name("aside")
        self.try_old_node(last, "has format 8|was finalized|MalformedException")
        data.rename(aside)
        self.try_old_node(last, "cannot join yet")
        shutil.rmtree(data)
        aside.rename(data)
        self.cluster(self.new, "up")
        wait_for("the node to catch up", lambda: self.status()["healthy"])

    def try_old_node(self, number: int, complaint: str) -> None:
        log = self.folder / f"node-{number}.log"
        before = len(log.read_text())
        self.old.attempt("blackboard", "cluster", "up", *self.where, "--only", number)
        wait_for("the old node to complain", lambda: re.search(complaint, log.read_text()[before:]))
        wait_for("the others to serve", lambda: self.status()["available"])
        status = self.status()
        require(not status["healthy"], "the old node counts as a current replica")
        if pid := status["nodes"][number - 1]["pid"]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            wait_for("the old node to end", lambda: not self.status()["nodes"][number - 1]["pid"])


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--old", type=Path, help="0.7.0, unpacked; without this it is built from the history")
    add("--nodes", type=int, default=3, help="in the cluster")
    add("--memory", type=int, default=700, help="MB for each node; 0 for a share of the machine")
    add("--edges", type=int, default=300_000, help="of Meridian's graph; 0 leaves Meridian out")
    add("--rate", type=int, default=1000, help="Meridian's updates a second")
    add("--seconds", type=int, default=30, help="of one benchmark; a step takes as many as it must")
    add("--warm-up", type=int, default=5, help="seconds of rising load before each")
    add("--checks", type=int, default=300, help="answers of each that are checked")
    add("--fresh-ms", type=int, default=0, help="fail if any update takes so long; 0 for no limit")
    add("--regions", action="store_true", help="make the two services regional")
    add("--plain", action="store_true", help="only roll: no wiped disk, deploy or old node")
    add("--seed", type=int, default=random.randrange(1 << 30), help="of the graph and its traffic")
    return parser.parse_args()


def main() -> int:
    options = parse()
    options.old = options.old or check_out("0.7.0")
    if options.old is None:
        print(
            "rolling upgrade: skipped, since the history lacks 0.7.0; give --old", file=sys.stderr
        )
        return 0
    for variable in "BLACKBOARD_CLUSTER", "BLACKBOARD_CREDENTIALS":
        os.environ.pop(variable, None)
    os.environ.setdefault("BLACKBOARD_JAVA_OPTS", f"-Xmx{600 + options.edges // 6000}m")
    work = Path(tempfile.mkdtemp(prefix="rolling-"))
    say(f"Seed {options.seed}, in {work}")
    try:
        with ExitStack() as cleanup:
            Upgrade(work, options, cleanup).run()
    except Broken as broken:
        say(f"BROKEN: {broken}\nThe logs are kept in {work}")
        return 1
    shutil.rmtree(work)
    say("The rolling upgrade has passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
