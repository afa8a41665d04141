#!/usr/bin/env python3
"""Checks the Kafka connectors on real processes, with a real broker. It exits with 1, and keeps
the logs, if a record is lost, doubled or out of order. JAVA_HOME must name a JDK 25."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from events import Events
from mishaps import check_mishaps
from rig import HERE, Broken, Rig, say
from traffic import Traffic

FLOWS = {"events": Events, "traffic": Traffic}
RECORDS_PER_TICK = 1000
TICK_SECONDS = 0.05


def together(*jobs: Callable[[], Any]) -> list[Any]:
    with ThreadPoolExecutor(len(jobs)) as pool:
        return list(pool.map(lambda job: job(), jobs))


def faults(rig: Rig, flows: list[Any], outage: float) -> dict[str, Callable[[], Any]]:
    def strike(how: Callable[[Any], None]) -> Callable[[], Any]:
        """Each flow lists its connectors in pairs that stand in for each other."""

        def once() -> None:
            hit = [it for flow in flows for it in flow.connectors[random.randrange(2) :: 2]]
            together(*(lambda it=it: how(it) for it in hit))

        return once

    known = {
        "kill-connector": strike(lambda it: it.restart(1)),
        "stop-connector": strike(lambda it: it.restart(1, signal.SIGTERM)),
        "pause-connector": strike(lambda it: it.pause(20)),
        "kill-node": lambda: rig.restart_nodes(random.sample(rig.node_pids(), 1), 3),
        "kill-nodes": lambda: rig.restart_nodes(rig.node_pids(), outage),
        "kill-broker": lambda: rig.restart_broker(outage),
        "pause-broker": lambda: rig.broker.pause(outage),
    }
    for flow in flows:
        known.update(flow.faults())
    return known


def storm(rig: Rig, flows: list[Any], options: argparse.Namespace) -> None:
    over = threading.Event()

    def repeat(seconds: float, step: Callable[[Any], None]) -> None:
        while not over.wait(seconds):
            for flow in flows:
                step(flow)

    def inject() -> None:
        known = faults(rig, flows, options.outage)
        names = (options.faults.split(",") if options.faults else list(known)) * options.rounds
        random.shuffle(names)
        try:
            for name in names:
                time.sleep(random.uniform(0.5, 1.5) * options.gap)
                say(name)
                known[name]()
            time.sleep(options.gap / 2)
        finally:
            over.set()

    together(
        inject,
        lambda: repeat(TICK_SECONDS, lambda flow: flow.feed(RECORDS_PER_TICK)),
        lambda: repeat(0.2, lambda flow: flow.observe()),
    )


def check(rig: Rig, options: argparse.Namespace) -> None:
    def start_flows() -> list[Any]:
        rig.start_cluster(*((1, 1000) if options.quick else (3, 3000)))
        return together(*(lambda it=it: FLOWS[it](rig) for it in options.flows.split(",")))

    def start_broker() -> None:
        rig.start_broker(version=options.broker)

    if options.mishaps:
        together(lambda: rig.start_cluster(1, 1000), start_broker)
        check_mishaps(rig, options.mishaps)
        return
    flows, _ = together(start_flows, start_broker)
    together(*(lambda it=it: it.connect(1 if options.quick else 2) for it in flows))
    if options.quick:
        together(*(lambda it=it: it.feed(30 * RECORDS_PER_TICK) for it in flows))
    else:
        storm(rig, flows, options)
    together(*(flow.check for flow in flows))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bin", type=Path, default=HERE.parent.parent, help="the launchers' folder")
    add("--quick", action="store_true", help="a few records and no faults, as ./test runs it")
    add("--mishaps", nargs="?", const="all", help="these cases of mishaps.py, with commas, or all")
    add("--broker", default="", help="a version of Kafka; default: that of the client")
    add("--flows", default=",".join(FLOWS), help="default: %(default)s")
    add("--faults", help="some of those that a run prints, with commas; default: all")
    add("--rounds", type=int, default=1, help="how often each fault comes")
    add("--gap", type=float, default=20, help="the mean of the seconds between faults")
    add("--outage", type=float, default=12, help="the seconds without nodes, or without a broker")
    options = parser.parse_args()
    rig = Rig(options.bin.resolve(), Path(tempfile.mkdtemp(prefix="kafka-check-")))
    try:
        check(rig, options)
    except Broken as broken:
        say(f"FAILED: {broken}\nThe logs are in {rig.folder}")
        return 1
    finally:
        rig.close()
    shutil.rmtree(rig.folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
