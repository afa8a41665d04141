#!/usr/bin/env python3
"""Runs a command against real nodes on one machine that behave like noisy virtual machines.

  noisy.py BIN [options] -- COMMAND...      BLACKBOARD_CLUSTER is set for the command

BIN holds the launcher `blackboard`, as a checkout or a release's bin folder does. NODE_OPTS adds
flags to the nodes' JVMs, and the command finds the nodes' process ids in NOISY_PIDS.

Each node has its own cores, and a relay in front of its port that adds a delay and limits the
rate, as a virtual machine's tunnel does. Time is stolen by stopping the node and its relay for a
few milliseconds at a time. Like real stolen time, that does not show in Linux's count of waiting.
Unlike it, it does not show in /proc/stat either. Only loopback addresses are used.
"""

import argparse
import asyncio
import contextlib
import heapq
import math
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

Machine = list[subprocess.Popen]


class Link:
    """One direction of a machine's network, which all its connections share."""

    def __init__(self, delay: float, bytes_per_second: float) -> None:
        self.delay = delay
        self.bytes_per_second = bytes_per_second
        self.free_at = 0.0

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue = asyncio.Queue(64)
        delivering = asyncio.create_task(self.deliver(queue, writer))
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                self.free_at = max(self.free_at, time.monotonic())
                self.free_at += len(data) / self.bytes_per_second
                await queue.put((self.free_at + self.delay, data))
        await queue.put(None)
        await delivering

    @staticmethod
    async def deliver(queue: asyncio.Queue, writer: asyncio.StreamWriter) -> None:
        while (item := await queue.get()) is not None:
            due, data = item
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not writer.is_closing():
                writer.write(data)
                with contextlib.suppress(OSError):
                    await writer.drain()
        writer.close()


async def relay(port: int, target: int, delay_millis: float, mbit: float) -> None:
    inward, outward = (Link(delay_millis / 1000, mbit * 125_000) for _ in range(2))

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            from_node, to_node = await asyncio.open_connection("127.0.0.1", target, limit=1 << 20)
        except OSError:
            return writer.close()
        await asyncio.gather(inward.carry(reader, to_node), outward.carry(from_node, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", port, limit=1 << 20)).serve_forever()


class Theft:
    """The share of its time that one machine loses. It drifts over minutes and over seconds.

    The spread follows the machines of journal/two-billion-edges-within-limits.md.
    """

    SECONDS = (60, 1.5)
    WEIGHTS = (0.84, 0.55)

    def __init__(self, dice: random.Random, median: float, stuck: float, wavers: bool) -> None:
        self.dice, self.median, self.stuck, self.wavers = dice, median, stuck, wavers
        self.drifts = [dice.gauss(0, 1) for _ in self.SECONDS]
        self.drawn_at = time.monotonic()

    def share(self) -> float:
        passed = time.monotonic() - self.drawn_at
        self.drawn_at += passed
        for i, seconds in enumerate(self.SECONDS):
            kept = math.exp(-passed / seconds)
            self.drifts[i] = kept * self.drifts[i] + math.sqrt(1 - kept**2) * self.dice.gauss(
                0, 1
            )
        if self.stuck and self.wavers:
            return min(0.7, self.stuck * math.exp(0.4 * self.drifts[-1]))
        drift = sum(weight * each for weight, each in zip(self.WEIGHTS, self.drifts))
        return self.stuck or max(0.005, min(0.7, self.median * math.exp(1.22 * drift)))


def choose_victims(options: argparse.Namespace) -> set[int]:
    words = options.victims or str(options.nodes - 1)
    if words.startswith("@"):
        words = Path(words[1:]).read_text()
    return {int(word) for word in words.replace(",", " ").split()}


def steal(machines: list[Machine], options: argparse.Namespace, done: threading.Event) -> None:
    dice, victims = random.Random(options.seed), choose_victims(options)
    everyone = range(len(machines))
    thefts = [
        Theft(dice, options.steal, options.stuck * (i in victims), options.waver) for i in everyone
    ]
    due = [(time.monotonic(), i, True) for i in everyone if options.steal or i in victims]
    while not done.wait(max(0, due[0][0] - time.monotonic())):
        _, i, stops = heapq.heappop(due)
        for process in machines[i]:
            process.send_signal(signal.SIGSTOP if stops else signal.SIGCONT)
        mean = options.slice / 1000 * (1 if stops else 1 / thefts[i].share() - 1)
        heapq.heappush(due, (time.monotonic() + dice.expovariate(1 / mean), i, not stops))


def relay_address(options: argparse.Namespace, i: int) -> str:
    return f"127.0.0.1:{options.port + options.nodes + i}"


def start(options: argparse.Namespace, i: int, work: Path, seeds: str) -> Machine:
    allowed = sorted(os.sched_getaffinity(0))
    cores = (allowed[(i * options.cores + k) % len(allowed)] for k in range(options.cores))
    pin = ["taskset", "-c", ",".join(map(str, cores))]
    port = options.port + i
    link = map(str, (port + options.nodes, port, options.delay, options.mbit))
    node = [f"{options.bin}/blackboard", "node", "--data", f"{work}/{i}", "--join", seeds]
    node += ["--listen", f"127.0.0.1:{port}", "--advertise", relay_address(options, i)]
    node += ["--host", f"machine-{i}", "--cores", str(options.cores)]
    node += ["--http", f"127.0.0.1:{port + 2 * options.nodes}"]
    flags = f"-Xms{options.heap} -Xmx{options.heap} {os.environ.get('NODE_OPTS', '')}"
    environment = dict(os.environ, BLACKBOARD_JAVA_OPTS=flags)
    with open(Path(options.logs or work, f"node-{i}.log"), "w") as log:
        return [
            subprocess.Popen(pin + command, env=environment, stdout=log, stderr=log)
            for command in (node, [sys.executable, __file__, "--relay", *link])
        ]


def create(options: argparse.Namespace, environment: dict[str, str]) -> None:
    for _ in range(20):
        time.sleep(3)
        command = [f"{options.bin}/blackboard", "cluster", "create"]
        if subprocess.run(command, env=environment, timeout=120).returncode == 0:
            return time.sleep(5 + options.nodes / 2)
    sys.exit("noisy.py: the cluster could not be created; --logs keeps the nodes' logs")


def parse(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("bin")
    add("command", nargs="+")
    add("--nodes", type=int, default=10)
    add("--cores", type=int, default=3, help="for each node; they overlap if there are too few")
    add("--heap", default="6g")
    add("--delay", type=float, default=0.5, help="ms each way; the relay's timer adds about 0.5")
    add("--mbit", type=float, default=1000)
    add("--steal", type=float, default=0.045, help="the median share; 0 for none")
    add("--stuck", type=float, default=0, help="a share that the victims always lose")
    add("--victims", help="nodes from 0, as 1,2,3 or @FILE, which --first may write; else the last")
    add("--waver", action="store_true", help="the victims' share drifts over seconds")
    add("--slice", type=float, default=5, help="the mean stop, in ms")
    add("--first", help="a shell command, such as a load, to run before any time is stolen")
    add("--port", type=int, default=7100, help="the nodes' ports, then the relays', then HTTP's")
    add("--seed", type=int, default=1)
    add("--logs", help="a folder in which to keep the nodes' logs")
    return parser.parse_args(arguments)


def run(options: argparse.Namespace, work: Path) -> int:
    seeds = ",".join(relay_address(options, i) for i in range(min(3, options.nodes)))
    machines: list[Machine] = []
    done = threading.Event()
    thief = threading.Thread(target=steal, args=(machines, options, done))
    os.makedirs(options.logs or work, exist_ok=True)
    try:
        machines.extend(start(options, i, work, seeds) for i in range(options.nodes))
        pids = " ".join(str(node.pid) for node, _ in machines)
        environment = dict(os.environ, BLACKBOARD_CLUSTER=seeds, NOISY_PIDS=pids)
        create(options, environment)
        if options.first and (
            failed := subprocess.call(options.first, shell=True, env=environment)
        ):
            return failed
        if options.steal or options.stuck:
            thief.start()
        return subprocess.call(options.command, env=environment)
    finally:
        done.set()
        if thief.is_alive():
            thief.join()
        for process in sum(machines, []):
            process.kill()
            process.wait()


if __name__ == "__main__":
    if sys.argv[1:2] == ["--relay"]:
        asyncio.run(relay(*map(int, sys.argv[2:4]), *map(float, sys.argv[4:6])))
    else:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        with tempfile.TemporaryDirectory(prefix="noisy-") as folder:
            sys.exit(run(parse(sys.argv[1:]), Path(folder)))
