#!/usr/bin/env python3
"""Does one machine's part of the main job on many machines. Run it on each, with the same lists.

  start    starts what the lists give this machine and is not running. Parts wait for each other.
  churn    from now on, kills, adds and drains nodes here whenever it is this machine's turn.
  pack     compresses what the machine has noted so far into OUT, for timeline/table.py.
  stop     ends what those began here.

docs/internals/where-the-time-goes.md has the steps of a whole run.
"""

import argparse
import contextlib
import functools
import lzma
import os
import random
import re
import shlex
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

WATCH = Path(__file__).parent / "timeline" / "watch.py"
RETRY_SECONDS = 5
START_SECONDS = 1
MEMBER = re.compile(r"^ *\d+ +[a-z]+ .*:\d+ ", re.MULTILINE)

# Each port is so far above --port. A machine's further nodes follow the first.
HTTP, SERVICE, PEER, DRIVER, CLOCK, NODE = range(6)

# A round of churn: its length, and the second and the number of nodes for each event.
# The dead nodes of one round share a machine, and have been replaced before the next.
ROUND_SECONDS = 70
DEATHS, JOINS, DRAINS = (10, 3), (30, 5), (50, 3)


class Part:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.me = options, options.me
        self.notes, self.groups = options.work / "notes", options.work / "groups"
        self.cluster = ",".join(self.address(host, NODE) for host in options.nodes[:3])
        self.seed = options.graph.split(":")[2]

    def address(self, host: str, port: int) -> str:
        return f"{host}:{self.options.port + port}"

    def run(self, log: str, heap: str | None, command: str, *arguments: object) -> bool:
        """Only a process whose heap is given, or left to its launcher by '', keeps a timeline."""
        flags = os.environ.get("BLACKBOARD_JAVA_OPTS", "") + (f" -Xmx{heap}" if heap else "")
        environment = os.environ | {
            "BLACKBOARD_CREDENTIALS": str(self.options.credentials),
            "BLACKBOARD_JAVA_OPTS": flags,
            "BLACKBOARD_TIMELINE": "" if heap is None else str(self.notes),
        }
        with open(self.notes / f"{log}.log", "a") as out:
            line = [self.options.bin / command, *map(str, arguments)]
            return subprocess.call(line, env=environment, stdout=out, stderr=out) == 0

    def node_id(self, slot: int) -> int:
        machines = self.options.nodes + self.options.joiners
        return 1 + machines.index(self.me) + slot * len(machines)

    def node(self, slot: int, delay: float = 0) -> None:
        time.sleep(delay)
        options, bind = self.options, self.options.bind
        flags = ["--data", options.work / f"data-{slot}", "--join", self.cluster]
        flags += ["--listen", self.address(bind, NODE + slot), "--id", self.node_id(slot)]
        flags += ["--advertise", self.address(self.me, NODE + slot)]
        flags += [] if slot else ["--http", self.address(bind, HTTP)]
        self.run(f"node-{slot}", options.node_heap, "blackboard", "node", *flags)

    def churn(self) -> None:
        """Every machine draws the same turns. The first node of each stays, for --join."""
        options, began = self.options, time.monotonic()
        draws = random.Random(self.seed)
        staying, next_slot = list(range(1, options.per_machine)), options.per_machine
        random.Random(self.seed + self.me).shuffle(staying)
        for turn in range(options.rounds):
            for event in (DEATHS, JOINS, DRAINS):
                second, count = event
                if draws.choice(options.nodes) != self.me:
                    continue
                time.sleep(max(0, began + turn * ROUND_SECONDS + second - time.monotonic()))
                if event is JOINS:
                    slots, next_slot = range(next_slot, next_slot + count), next_slot + count
                    for slot in slots:
                        self.begin(f"node-{slot}", functools.partial(self.node, slot))
                else:
                    slots, staying = staying[:count], staying[count:]
                ids = [self.node_id(slot) for slot in slots]
                verb = {DEATHS: "die", JOINS: "join", DRAINS: "leave"}[event]
                print(f"Second {turn * ROUND_SECONDS + second}: nodes {ids} {verb}", flush=True)
                if event is DEATHS:
                    for slot in slots:
                        self.end(f"node-{slot}")
                elif event is DRAINS:
                    self.begin(f"drain-{turn}", functools.partial(self.ask_cluster, "drain", *ids))

    def ask_cluster(self, verb: str, *more: object) -> bool:
        return self.run(verb, None, "blackboard", "cluster", verb, "--cluster", self.cluster, *more)

    def create(self) -> None:
        while not self.ask_cluster("create"):
            time.sleep(RETRY_SECONDS)

    def await_nodes(self, wanted: int) -> None:
        """A space is placed on the nodes that are there when it is made.

        Each look costs every node a handshake, so looks at many nodes are rare.
        """
        status = self.notes / "status.log"
        while True:
            status.write_text("")
            self.ask_cluster("status")
            if len(MEMBER.findall(status.read_text())) >= wanted:
                return
            time.sleep(RETRY_SECONDS + wanted / 100)

    def load(self, part: int) -> None:
        graph, folder, heap = self.options.graph, self.options.work / "graph", self.options.heap
        flags = ["--graph", graph, "--seed", self.seed, "--updates", 0, "--lookups", 0]
        self.run("load", heap, "meridian", "generate", "--out", folder, *flags)
        self.await_nodes(len(self.options.nodes) * self.options.per_machine if part == 1 else 1)
        flags = ["--cluster", self.cluster, "--origins", folder / "origins.csv"]
        flags += ["--part", f"{part}/{self.options.loaders}", *shlex.split(self.options.load)]
        if not self.run("load", heap, "meridian", "load", graph, *flags):
            sys.exit("The load failed.")

    def service(self) -> None:
        options, place = self.options, self.options.services.index(self.me)
        if place < options.loaders and not (self.notes / "serve.log").exists():
            self.load(place + 1)
        self.await_nodes(1)
        flags = [
            "--cluster",
            self.cluster,
            "--host",
            options.bind,
            "--port",
            options.port + SERVICE,
        ]
        if options.regions > 1:
            flags += ["--advertise", self.me, "--peer-port", options.port + PEER]
            flags += ["--region", f"{place % options.regions + 1}/{options.regions}"]
        self.run("serve", options.heap, "meridian", "serve", *flags, *shlex.split(options.serve))

    def await_service(self, host: str) -> None:
        while True:
            with contextlib.suppress(OSError):
                return socket.create_connection((host, self.options.port + SERVICE)).close()
            time.sleep(1)

    def driver(self) -> None:
        # Several drivers wait by themselves, once they have drawn their traffic.
        for host in self.options.services if len(self.options.drivers) == 1 else []:
            self.await_service(host)
        options, first = self.options, self.options.drivers[0]
        urls = ",".join(f"https://{self.address(host, SERVICE)}" for host in options.services)
        flags = [options.graph, "--seed", self.seed, "--url", urls]
        if self.me == first:
            flags += [
                "--drivers",
                len(options.drivers),
                "--listen",
                self.address(options.bind, DRIVER),
            ]
            flags += [] if (self.notes / "bench.log").exists() else ["--untouched"]
            flags += ["--by-region"] if options.regions > 1 else []
            flags += ["--timeline", *shlex.split(options.bench)]
        else:
            flags += ["--join", f"https://{self.address(first, DRIVER)}"]
        heap = options.heap if self.me == first else options.driver_heap
        self.run("bench", heap, "meridian", "bench", *flags)

    def watch(self) -> None:
        options, flags = self.options, ["--name", self.me]
        if self.me == options.clock:
            flags += ["--tell", self.address(options.bind, CLOCK)]
        else:
            flags += ["--ask", self.address(options.clock, CLOCK)]
        subprocess.call([sys.executable, WATCH, self.notes, *flags])

    def begin(self, name: str, job: Callable[[], object]) -> None:
        """Does a job in the background, in a group of processes that `end` can find."""
        group = self.groups / name
        if group.exists() and Path("/proc", group.read_text()).exists():
            return
        if pid := os.fork():
            group.write_text(str(pid))
            return
        os.setsid()
        with open(self.notes / "start.log", "a") as log, open(os.devnull) as nothing:
            for number, file in enumerate((nothing, log, log)):
                os.dup2(file.fileno(), number)
        job()
        group.unlink(missing_ok=True)
        sys.exit()

    def end(self, name: str) -> None:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            os.killpg(int((self.groups / name).read_text()), signal.SIGKILL)
        (self.groups / name).unlink(missing_ok=True)

    def start(self) -> None:
        options = self.options
        self.notes.mkdir(parents=True, exist_ok=True)
        self.groups.mkdir(exist_ok=True)
        self.begin("watch", self.watch)
        if self.me == options.nodes[0] and not (options.work / "data-0").exists():
            self.begin("create", self.create)
        if self.me in options.nodes + options.joiners:
            for slot in range(options.per_machine):
                self.begin(f"node-{slot}", functools.partial(self.node, slot, slot * START_SECONDS))
        if self.me in options.services:
            self.begin("service", self.service)
        if self.me in options.drivers:
            self.begin("driver", self.driver)

    def start_churn(self) -> None:
        if self.me in self.options.nodes:
            self.begin("churn", self.churn)

    def pack(self) -> None:
        self.options.out.mkdir(parents=True, exist_ok=True)
        for path in self.notes.iterdir():
            packed = lzma.compress(path.read_bytes(), preset=3)
            (self.options.out / f"{path.name}.xz").write_bytes(packed)

    def stop(self) -> None:
        for group in list(self.groups.iterdir()):
            self.end(group.name)


STEPS = {"start": Part.start, "churn": Part.start_churn, "pack": Part.pack, "stop": Part.stop}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("step", choices=STEPS)
    add("--me", required=True, help="this machine, as the lists name it")
    add("--bin", type=Path, required=True, help="a release's bin folder")
    add(
        "--credentials", type=Path, required=True, help="made for all services and the first driver"
    )
    add("--work", type=Path, required=True, help="for the data, the logs and the timelines")
    add("--out", type=Path, required=True, help="for their packed copies")
    add("--graph", required=True, metavar="generated:EDGES:SEED")
    add("--nodes", nargs="+", required=True)
    add("--per-machine", type=int, default=1, help="nodes; set BLACKBOARD_NODE_MIB to match")
    add("--rounds", type=int, default=8, help=f"of churn, {ROUND_SECONDS} s each")
    add("--joiners", nargs="*", default=[], help="nodes that the load does not wait for")
    add("--services", nargs="+", required=True, help="they take the regions in turn")
    add("--drivers", nargs="+", required=True, help="the first reports, in bench.log")
    add("--clock", required=True, help="an idle machine, which tells the others the time")
    add("--regions", type=int, required=True)
    add("--loaders", type=int, required=True, help="so many services first load a part each")
    add("--heap", default="26g", help="of a service, a loader and the first driver")
    add("--driver-heap", default="16g", help="of the other drivers")
    add("--node-heap", default="", help="by default, what suits the machine")
    add("--bind", default="0.0.0.0")
    add("--port", type=int, default=7100, help="the first of five, and one for each node")
    for command in ("load", "serve", "bench"):
        add(f"--{command}", default="", metavar="FLAGS", help=f"more for `meridian {command}`")
    options = parser.parse_args()
    if not options.graph.startswith("generated:") or options.graph.count(":") < 2:
        parser.error("--graph must be generated:EDGES:SEED")
    STEPS[options.step](Part(options))


if __name__ == "__main__":
    main()
