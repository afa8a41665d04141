#!/usr/bin/env python3
"""Notes how a machine fares, beside the timelines of its processes, until it is stopped.

FOLDER is the one that BLACKBOARD_TIMELINE names for those processes. Several machines need a common
clock: let an idle one --tell the time, and the others --ask it. That also times their networks.
"""

import argparse
import collections
import contextlib
import itertools
import os
import re
import socket
import struct
import threading
import time
from collections.abc import Callable
from pathlib import Path

SAMPLE_SECONDS = 0.5
SAMPLES_PER_THREAD_READING = 10
ASK_SECONDS = 0.04
TIMES = struct.Struct("!qqq")

Note = Callable[..., None]


def micros() -> int:
    return time.time_ns() // 1000


def processor() -> list[int]:
    """The ticks in which the cores that this may use were busy, idle and stolen."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    columns = zip(*(map(int, row[1:9]) for row in rows if row[0] in ours))
    user, nice, system, idle, disk, irq, soft_irq, stolen = map(sum, columns)
    return [user + nice + system + irq + soft_irq, idle + disk, stolen]


def network() -> list[int]:
    """The bytes in and out. A tunnel's are counted twice, so this takes the busiest device."""
    lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
    return max(([int(row[1]), int(row[9])] for row in map(str.split, lines)), key=sum)


def disk_bytes() -> int:
    rows = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return 512 * max((int(row[9]) for row in rows), default=0)


def note_threads(pid: str, before: dict[str, tuple[int, int]], note: Note) -> None:
    """How long each kind of thread has run, and waited for a core, since the last reading."""
    kinds: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
    with contextlib.suppress(OSError):
        for thread in list(Path("/proc", pid, "task").iterdir()):
            with contextlib.suppress(OSError):
                ran, waited = map(int, (thread / "schedstat").read_text().split()[:2])
                kind = re.sub(r"[^A-Za-z]+", "-", (thread / "comm").read_text()).strip("-")
                old = before.get(thread.name, (ran, waited))
                before[thread.name] = ran, waited
                kinds[kind][0] += (ran - old[0]) // 1000
                kinds[kind][1] += (waited - old[1]) // 1000
    for kind, (ran, waited) in kinds.items():
        if ran > 5000:
            note("threads", pid, kind or "unnamed", ran, waited)


def tell(address: tuple[str, int]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.bind(address)
        while True:
            question, asker = link.recvfrom(TIMES.size)
            if len(question) == TIMES.size:
                link.sendto(TIMES.pack(*TIMES.unpack(question)[:2], micros()), asker)


def ask(link: socket.socket, address: tuple[str, int]) -> None:
    for due in itertools.count(micros(), int(ASK_SECONDS * 1e6)):
        time.sleep(max(0, due - micros()) / 1e6)
        with contextlib.suppress(OSError):
            link.sendto(TIMES.pack(due, micros(), 0), address)


def hear(link: socket.socket, note: Note) -> None:
    while True:
        if len(answer := link.recv(TIMES.size)) == TIMES.size:
            (due, sent, theirs), now = TIMES.unpack(answer), micros()
            note("ping", sent - due, now - sent, theirs - (sent + now) // 2)


def host_and_port(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return socket.gethostbyname(host), int(port)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--name", default=socket.gethostname(), help="as the services' URLs say")
    parser.add_argument("--tell", type=host_and_port, metavar="HOST:PORT")
    parser.add_argument("--ask", type=host_and_port, metavar="HOST:PORT")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    samples = options.folder / "machine.samples"
    heading = f"{options.name} {len(os.sched_getaffinity(0))}"
    lines = collections.deque([] if samples.exists() else [heading])

    def note(kind: str, *figures: object) -> None:
        lines.append(" ".join(map(str, (kind, micros(), *figures))))

    def start(job: Callable, *arguments: object) -> None:
        threading.Thread(target=job, args=arguments, daemon=True).start()

    if options.tell:
        start(tell, options.tell)
    if options.ask:
        link = socket.socket(type=socket.SOCK_DGRAM)
        start(ask, link, options.ask)
        start(hear, link, note)
    threads: dict[str, tuple[int, int]] = {}
    with open(samples, "a") as out:
        for turn in itertools.count():
            note("machine", *processor(), *network(), disk_bytes())
            if turn % SAMPLES_PER_THREAD_READING == 0:
                for timeline in options.folder.glob("*.timeline"):
                    note_threads(timeline.stem, threads, note)
            while lines:
                print(lines.popleft(), file=out)
            out.flush()
            time.sleep(SAMPLE_SECONDS)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
