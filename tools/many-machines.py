#!/usr/bin/env python3
"""Does one machine's part of the main job on many machines. Run it on each, with the same lists.

  start    starts what the lists give this machine, and returns. Each part waits for those it needs.
  pack     compresses what the machine has noted so far into OUT, for timeline/table.py.
  stop     ends what `start` began here.

docs/internals/where-the-time-goes.md has the steps of a whole run.
"""

import argparse
import contextlib
import lzma
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path

WATCH = Path(__file__).parent / "timeline" / "watch.py"
RETRY_SECONDS = 5
SERVING = re.compile(r"^ *\d+ +(?:up|slow) ", re.MULTILINE)

# Each port is so far above --port.
NODE, HTTP, SERVICE, PEER, DRIVER, CLOCK = range(6)


class Part:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.me = options, options.me
        self.notes = options.work / "notes"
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

    def node(self) -> None:
        bind = self.options.bind
        flags = ["--data", self.options.work / "data", "--join", self.cluster]
        flags += ["--listen", self.address(bind, NODE), "--http", self.address(bind, HTTP)]
        flags += ["--advertise", self.address(self.me, NODE)]
        self.run("node", self.options.node_heap, "blackboard", "node", *flags)

    def ask_cluster(self, verb: str) -> bool:
        return self.run(verb, None, "blackboard", "cluster", verb, "--cluster", self.cluster)

    def create(self) -> None:
        while not self.ask_cluster("create"):
            time.sleep(RETRY_SECONDS)

    def await_nodes(self) -> None:
        """A space is placed on the nodes that are there when it is made."""
        status = self.notes / "status.log"
        while True:
            status.write_text("")
            self.ask_cluster("status")
            if len(SERVING.findall(status.read_text())) >= len(self.options.nodes):
                return
            time.sleep(RETRY_SECONDS)

    def load(self, part: int) -> None:
        graph, folder, heap = self.options.graph, self.options.work / "graph", self.options.heap
        flags = ["--graph", graph, "--seed", self.seed, "--updates", 0, "--lookups", 0]
        self.run("load", heap, "meridian", "generate", "--out", folder, *flags)
        self.await_nodes()
        flags = ["--cluster", self.cluster, "--origins", folder / "origins.csv"]
        flags += ["--part", f"{part}/{self.options.loaders}", *shlex.split(self.options.load)]
        if not self.run("load", heap, "meridian", "load", graph, *flags):
            sys.exit("The load failed.")

    def service(self) -> None:
        options, place = self.options, self.options.services.index(self.me)
        if place < options.loaders:
            self.load(place + 1)
        flags = ["--cluster", self.cluster, "--host", options.bind, "--advertise", self.me]
        flags += ["--port", options.port + SERVICE, "--peer-port", options.port + PEER]
        flags += ["--region", f"{place % options.regions + 1}/{options.regions}"]
        self.run("serve", options.heap, "meridian", "serve", *flags, *shlex.split(options.serve))

    def driver(self) -> None:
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
            flags += ["--untouched", "--by-region", "--timeline", *shlex.split(options.bench)]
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

    def start(self) -> None:
        options = self.options
        roles = {
            self.watch: not (self.notes / "machine.samples").exists(),
            self.node: self.me in options.nodes + options.joiners,
            self.create: self.me == options.nodes[0] and not (options.work / "data").exists(),
            self.service: self.me in options.services,
            self.driver: self.me in options.drivers,
        }
        self.notes.mkdir(parents=True, exist_ok=True)
        for job in (job for job, is_ours in roles.items() if is_ours):
            if pid := os.fork():
                with open(options.work / "groups", "a") as groups:
                    print(pid, file=groups)
                continue
            os.setsid()
            with open(self.notes / "start.log", "a") as log, open(os.devnull) as nothing:
                for number, file in enumerate((nothing, log, log)):
                    os.dup2(file.fileno(), number)
            return job()

    def pack(self) -> None:
        self.options.out.mkdir(parents=True, exist_ok=True)
        for path in self.notes.iterdir():
            packed = lzma.compress(path.read_bytes(), preset=3)
            (self.options.out / f"{path.name}.xz").write_bytes(packed)

    def stop(self) -> None:
        groups = self.options.work / "groups"
        for group in groups.read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(group), signal.SIGKILL)
        groups.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("step", choices=("start", "pack", "stop"))
    add("--me", required=True, help="this machine, as the lists name it")
    add("--bin", type=Path, required=True, help="a release's bin folder")
    add(
        "--credentials", type=Path, required=True, help="made for all services and the first driver"
    )
    add("--work", type=Path, required=True, help="for the data, the logs and the timelines")
    add("--out", type=Path, required=True, help="for their packed copies")
    add("--graph", required=True, metavar="generated:EDGES:SEED")
    add("--nodes", nargs="+", required=True)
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
    add("--port", type=int, default=7100, help="the first of six")
    for command in ("load", "serve", "bench"):
        add(f"--{command}", default="", metavar="FLAGS", help=f"more for `meridian {command}`")
    options = parser.parse_args()
    if not options.graph.startswith("generated:") or options.graph.count(":") < 2:
        parser.error("--graph must be generated:EDGES:SEED")
    getattr(Part(options), options.step)()


if __name__ == "__main__":
    main()
