"""Reads what machines and their processes have noted. All times become milliseconds on one clock.

docs/internals/where-the-time-goes.md defines the lines.
"""

import bisect
import collections
import functools
import lzma
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path

Lines = dict[str, list[list[str]]]

# A clock's lead is taken from the quickest answer in each such span, in microseconds.
CLOCK_SPAN = 10_000_000


def read(path: Path) -> tuple[str, Lines]:
    """The first line, and the others by their kind. The last may be unfinished, and is dropped."""
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
        first, *rest = file.read().split("\n")
    lines: Lines = collections.defaultdict(list)
    for kind, *figures in map(str.split, rest[:-1]):
        lines[kind].append(figures)
    return first, lines


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else math.nan


def mean(values: Iterable[float]) -> float:
    listed = list(values)
    return statistics.fmean(listed) if listed else math.nan


class Spans:
    """Stretches of time, each given by its end and its length."""

    def __init__(self, spans: Iterable[Sequence[float]]) -> None:
        self.spans = sorted((end, length) for end, length in spans)
        self.ends = [end for end, _ in self.spans]

    def overlap(self, start: float, end: float) -> float:
        total = 0.0
        for i in range(bisect.bisect_left(self.ends, start), len(self.ends)):
            last, length = self.spans[i]
            if last - length > end:
                break
            total += max(0, min(end, last) - max(start, last - length))
        return total


class Machine:
    def __init__(self, folder: Path) -> None:
        samples = next(folder.glob("machine.samples*"), None)
        first, self.lines = read(samples) if samples else (f"{folder.name} 0", {})
        self.name, self.cores = first.split()[0], int(first.split()[1])
        quickest: dict[int, tuple[int, int]] = {}
        pings = [list(map(int, ping)) for ping in self.lines.get("ping", [])]
        for at, _, trip, lead in pings:
            quickest[at // CLOCK_SPAN] = min(
                quickest.get(at // CLOCK_SPAN, (trip, lead)), (trip, lead)
            )
        self.leads = {span: lead for span, (_, lead) in quickest.items()}
        self.usual_lead = statistics.median(self.leads.values() or [0])
        self.trips = [(self.time(at), trip / 1000) for at, _, trip, _ in pings]
        self.delays = [(self.time(at), (late + trip) / 1000) for at, late, trip, _ in pings]
        rows = [list(map(int, row)) for row in self.lines.get("machine", [])]
        self.times = [self.time(row[0]) for row in rows]
        self.counters = [row[1:] for row in rows]
        self.processes = [Process(path, self) for path in sorted(folder.glob("*.timeline*"))]

    def time(self, micros: int) -> float:
        return (micros + self.leads.get(micros // CLOCK_SPAN, self.usual_lead)) / 1000

    def use(self, start: float, end: float) -> dict[str, float]:
        """Shares of its cores' time, and bytes a second, in the samples that cover a stretch."""
        first = max(0, bisect.bisect_right(self.times, start) - 1)
        last = min(len(self.times) - 1, bisect.bisect_left(self.times, end))
        return self.use_between(first, last)

    @functools.cache
    def use_between(self, first: int, last: int) -> dict[str, float]:
        if first >= last:
            return dict.fromkeys(("busy", "stolen", "in", "out", "disk"), math.nan)
        gains = [new - old for old, new in zip(self.counters[first], self.counters[last])]
        ticks, seconds = max(1, sum(gains[:3])), (self.times[last] - self.times[first]) / 1000
        rates = {name: gain / seconds for name, gain in zip(("in", "out", "disk"), gains[3:])}
        return {"busy": gains[0] / ticks, "stolen": gains[2] / ticks, **rates}

    def worst_ping(self, start: float, end: float) -> float:
        """Of those that came back in a stretch, or first after it. A late start counts too."""
        first, last = (bisect.bisect_left(self.delays, (moment,)) for moment in (start, end))
        return max((delay for _, delay in self.delays[first : last + 1]), default=0)


class Process:
    def __init__(self, path: Path, machine: Machine) -> None:
        self.machine, self.pid = machine, path.name.split(".")[0]
        command, self.lines = read(path)
        self.command = command.split()
        signs = {"node": "sync", "service": "view", "driver": "measuring"}
        self.role = next((role for role, kind in signs.items() if kind in self.lines), "")
        self.pauses, self.collections = self.spans("pause"), self.spans("collection")

    def notes(self, kind: str) -> list[list]:
        return [
            [self.machine.time(int(at)), *map(int, rest)] for at, *rest in self.lines.get(kind, [])
        ]

    def spans(self, kind: str) -> Spans:
        return Spans((note[0], note[-1] / 1000) for note in self.notes(kind))

    def flag(self, name: str) -> list[str]:
        pairs = zip(self.command, self.command[1:])
        return [value for flag, values in pairs if flag == name for value in values.split(",")]

    @functools.cached_property
    def sync_millis(self) -> float:
        return mean([length / 1000 for _, length in self.notes("sync")] or [0])


class Job:
    """All machines, and the stretch of time that is reported."""

    def __init__(self, folders: list[Path]) -> None:
        found = {path.parent for folder in folders for path in folder.rglob("*.timeline*")}
        self.machines = [Machine(folder) for folder in sorted(found)]
        self.processes = [each for machine in self.machines for each in machine.processes]
        ends = [note[0] for node in self.role("node") for note in node.notes("stage")]
        if not ends:
            raise SystemExit("No node has noted a run there. Was BLACKBOARD_TIMELINE set for them?")
        measured = [note for driver in self.role("driver") for note in driver.notes("measuring")]
        start, micros = max(measured, default=(min(ends), 1000 * (max(ends) - min(ends))))
        self.zero, self.start, self.end = start, start, start + micros / 1000

    def role(self, name: str) -> list[Process]:
        return [process for process in self.processes if process.role == name]

    def covers(self, moment: float) -> bool:
        return self.start <= moment < self.end


def print_table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def show(cell: object) -> str:
        if not isinstance(cell, float):
            return str(cell)
        return "" if math.isnan(cell) else f"{cell:,.1f}" if abs(cell) < 9.95 else f"{cell:,.0f}"

    cells = [list(head), *([show(cell) for cell in row] for row in rows)]
    widths = [max(3, *map(len, column)) for column in zip(*cells)]
    cells.insert(1, ["-" * width for width in widths])
    for row in cells:
        print("| " + " | ".join(map(str.ljust, row, widths)) + " |")
    print()
