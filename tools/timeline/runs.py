"""The phases of a run: when its machines finished each, what they did, and why one was last."""

import collections
import dataclasses
import math
from collections.abc import Callable

from notes import Job, Process, mean, print_table, quantile

# What a machine's time in a stage went into, in the order in which it usually does.
USES = ("opening", "tuples", "thread", "computing", "off core", "disk", "sending")
STOLEN = 0.2
FAULT_MILLIS = 10_000


@dataclasses.dataclass
class Share:
    """One partition's part in a stage."""

    node: Process
    partition: int
    ended: float
    size: int
    computed: float
    uses: dict[str, float]


@dataclasses.dataclass
class Stage:
    opened: float
    ended: float
    shares: dict[int, Share] = dataclasses.field(default_factory=dict)
    # What each partition had spent when it last reported before the opening.
    ahead: dict[int, list[float]] = dataclasses.field(default_factory=dict)

    def finishers(self) -> list[Share]:
        """The last share of each node, from the first node to the last."""
        in_order = sorted(self.shares.values(), key=lambda share: share.ended)
        return sorted({share.node: share for share in in_order}.values(), key=lambda it: it.ended)


@dataclasses.dataclass
class Run:
    stages: dict[tuple[int, int], Stage] = dataclasses.field(default_factory=dict)
    shown: dict[Process, float] = dataclasses.field(default_factory=dict)
    # How long it gathered updates. A long run holds more of them, and so counts for more.
    weight: float = 0

    def cut(self) -> float:
        return min(stage.opened for stage in self.stages.values())

    def ended(self) -> float:
        return max(stage.ended for stage in self.stages.values())


def add_share(runs: dict[int, Run], node: Process, note: list) -> None:
    at, tier, run, number, partition, size, *micros = note
    worked, computed, tuples, thread, log, commit = (each / 1000 for each in micros)
    stage = runs[run].stages.get((tier, number)) if run in runs else None
    # A report may repeat after its stage has ended, and the clocks may differ a little.
    if stage is None or (at > stage.ended + 1 and partition in stage.shares):
        return
    disk = min(commit + log, node.sync_millis)
    spent = [tuples, thread, computed, max(0, worked - computed), disk, commit + log - disk]
    if at < stage.opened:
        stage.ahead[partition] = [*spent[:4], 0, 0]
    elif partition in stage.ahead:
        spent = [max(0, now - then) for now, then in zip(spent, stage.ahead[partition])]
    # A leader may begin before the stage opens. Only the time after that counts, latest first.
    left = max(0, at - stage.opened)
    for i in reversed(range(len(spent))):
        spent[i] = min(spent[i], left)
        left -= spent[i]
    uses = dict(zip(USES, [left, *spent]))
    stage.shares[partition] = Share(node, partition, min(at, stage.ended), size, computed, uses)


def read_runs(job: Job) -> dict[int, Run]:
    runs: dict[int, Run] = {}
    for node in job.role("node"):
        for at, tier, run, number, micros in node.notes("stage"):
            runs.setdefault(run, Run()).stages[tier, number] = Stage(at - micros / 1000, at)
    for node in job.role("node"):
        for note in node.notes("share"):
            add_share(runs, node, note)
    for service in job.role("service"):
        shown = None
        for at, version, _ in service.notes("view"):
            for run in range(version if shown is None else shown + 1, version + 1):
                if run in runs:
                    runs[run].shown.setdefault(service, at)
            shown = version
    for number, run in runs.items():
        if number - 1 in runs:
            run.weight = run.cut() - runs[number - 1].cut()
    return {number: run for number, run in runs.items() if run.weight and job.covers(run.cut())}


def weighed(pairs: list[tuple[float, float]]) -> float:
    total = sum(weight for weight, _ in pairs)
    return sum(weight * value for weight, value in pairs) / total if total else math.nan


def percentages(counts: dict[str, float], most: int = 4) -> str:
    total = sum(counts.values())
    largest = collections.Counter(counts).most_common(most) if total else []
    return ", ".join(f"{name} {part / total:.0%}" for name, part in largest if part > total / 25)


class Phases:
    def __init__(self, job: Job, faults: list[float]) -> None:
        self.job, self.runs = job, read_runs(job)
        self.faults = [job.zero + 1000 * second for second in faults]
        self.names = sorted({name for run in self.runs.values() for name in run.stages})
        if not self.runs:
            raise SystemExit("No run began in that time.")

    def each(self, name: tuple[int, int]) -> list[tuple[float, Stage, list[Share]]]:
        found = ((run.weight, run.stages.get(name)) for run in self.runs.values())
        return [(weight, it, it.finishers()) for weight, it in found if it and it.shares]

    def over_runs(self, figure: Callable[[Run], float]) -> float:
        return weighed([(run.weight, figure(run)) for run in self.runs.values()])

    def is_after_fault(self, moment: float) -> bool:
        return any(0 <= moment - fault < FAULT_MILLIS for fault in self.faults)

    def why_last(self, stage: Stage, finishers: list[Share]) -> str:
        last = finishers[-1]
        usual = {use: quantile((it.uses[use] for it in finishers), 0.5) for use in USES}
        worst = max(USES, key=lambda use: last.uses[use] - usual[use])
        behind = last.ended - quantile((it.ended for it in finishers), 0.5)
        if self.is_after_fault(stage.ended):
            return "a fault"
        if last.node.pauses.overlap(stage.opened, last.ended) > behind / 2:
            return "a collection"
        if worst == "computing" and last.size > 1.25 * quantile((it.size for it in finishers), 0.5):
            return "more work"
        if last.node.machine.use(stage.opened, last.ended)["stolen"] >= STOLEN:
            return "stolen time"
        reasons = {"computing": "slower tasks", "thread": "busy cores", "off core": "busy cores"}
        reasons |= {"sending": "its commit", "disk": "its commit"}
        return reasons.get(worst, f"late {worst}")

    def stage_row(self, name: tuple[int, int]) -> list[object]:
        each, times = self.each(name), []
        uses: dict[str, float] = collections.Counter()
        reasons: dict[str, float] = collections.Counter()
        for weight, stage, finishers in each:
            half, most, last = (quantile((it.ended for it in finishers), q) for q in (0.5, 0.9, 1))
            times.append([(weight, it - stage.opened) for it in (half, most, last, stage.ended)])
            early = [share for share in finishers if share.ended <= most]
            for share in early:
                idle = max(0, most - max(share.ended, stage.opened))
                for use, millis in (*share.uses.items(), ("others", idle)):
                    uses[use] += weight * millis / len(early)
            reasons[self.why_last(stage, finishers)] += weight * (last - half)
        return [
            "tier %d, stage %d" % name,
            mean(len(finishers) for _, _, finishers in each),
            *(weighed([row[i] for row in times]) for i in range(4)),
            quantile((stage.ended - stage.opened for _, stage, _ in each), 0.99),
            *(f"{uses[use] / (sum(uses.values()) or 1):.0%}" for use in (*USES, "others")),
            percentages(reasons),
        ]

    def services_row(self) -> list[object]:
        runs = [run for run in self.runs.values() if run.shown]
        reasons: dict[str, float] = collections.Counter()
        for run in runs:
            service, last = max(run.shown.items(), key=lambda it: it[1])
            use = service.machine.use(run.ended(), last)
            reason = "busy cores" if use["busy"] + use["stolen"] > 0.85 else "other"
            reason = "stolen time" if use["stolen"] >= STOLEN else reason
            reason = "a fault" if self.is_after_fault(last) else reason
            reasons[reason] += run.weight * (last - quantile(run.shown.values(), 0.5))
        times = [
            weighed([(run.weight, quantile(run.shown.values(), q) - run.ended()) for run in runs])
            for q in (0.5, 0.9, 1, 1)
        ]
        slow = quantile((max(run.shown.values()) - run.ended() for run in runs), 0.99)
        count = mean(len(run.shown) for run in runs)
        return ["services", count, *times, slow, *[""] * (len(USES) + 1), percentages(reasons)]

    def last_row(self, name: tuple[int, int]) -> list[object]:
        each = self.each(name)

        def figure(of: Callable[[Stage, Share], float]) -> float:
            return weighed([(weight, of(stage, order[-1])) for weight, stage, order in each])

        def computing(stage: Stage) -> list[float]:
            return [share.computed for share in stage.shares.values()]

        lasts = collections.Counter(str(order[-1].partition) for _, _, order in each)
        return [
            "tier %d, stage %d" % name,
            *(figure(lambda _, last: last.uses[use]) for use in USES),
            figure(lambda _, last: last.size / 1000),
            figure(lambda it, last: 100 * last.node.machine.use(it.opened, it.ended)["stolen"]),
            figure(lambda stage, _: sum(computing(stage))),
            figure(lambda stage, _: max(computing(stage))),
            figure(lambda stage, _: sum(share.size for share in stage.shares.values()) / 1000),
            percentages(lasts, 3),
        ]

    def print(self) -> None:
        length = self.over_runs(lambda run: run.ended() - run.cut())
        staged = self.over_runs(lambda run: sum(it.ended - it.opened for it in run.stages.values()))
        apart = self.over_runs(lambda run: run.weight)
        print(f"{len(self.runs):,} runs. The mean update's run gathered for {apart:,.0f} ms, and")
        print(f"then took {length:,.0f} ms, of which {length - staged:,.0f} in line for a tier.\n")
        print("Mean ms until machines had finished, and what those up to the 90% did until then:\n")
        head = ["phase", "machines", "half", "90%", "last", "heard", "p99", *USES, "others"]
        rows = [*map(self.stage_row, self.names), self.services_row()]
        print_table([*head, "why the last was last"], rows)
        print("The last partition's mean ms, and what all partitions computed and logged:\n")
        head = ["phase", *USES, "kB", "% stolen", "all ms", "most ms", "all kB", "often last"]
        print_table(head, map(self.last_row, self.names))
