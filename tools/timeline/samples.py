"""The drivers' samples of single requests, and what was going on during the slowest."""

import dataclasses
from collections.abc import Callable
from urllib.parse import urlsplit

from notes import Job, Process, mean, print_table, quantile
from runs import STOLEN, Run

SLOW_PING_MILLIS = 10


def print_updates(job: Job, runs: dict[int, Run]) -> None:
    rows = []
    for driver in job.role("driver"):
        for saved, number, micros in driver.notes("update"):
            due, run = saved - micros / 1000, runs.get(number)
            if run and run.shown:
                shown = max(run.shown.values())
                parts = run.cut() - due, run.ended() - run.cut(), shown - run.ended()
                rows.append((saved - due, shown - due, *parts))
    names = "acknowledgement", "freshness", "- until its cut", "- its run", "- the last service"
    slow = quantile((row[1] for row in rows), 0.99)
    stalest = zip(*(row for row in rows if row[1] >= slow))
    print(f"{len(rows):,} sampled requests of updates, in ms:\n")
    print_table(
        ["delay", "mean", "p50", "p99", "mean in the stalest 1%"],
        (
            [name, mean(every), quantile(every, 0.5), quantile(every, 0.99), mean(worst)]
            for name, every, worst in zip(names, zip(*rows), stalest)
        ),
    )


@dataclasses.dataclass
class Lookup:
    driver: Process
    service: Process
    is_far: bool
    due: float
    sent: float
    answered: float

    def delay(self) -> float:
        return self.answered - self.due


def service_at(job: Job, url: str) -> Process | None:
    parts = urlsplit(url)
    port = [str(parts.port)]
    listening = [it for it in job.role("service") if (it.flag("--port") or ["7080"]) == port]
    named = [it for it in listening if it.machine.name == parts.hostname]
    return (named or listening)[-1] if named or len(job.machines) == 1 and listening else None


def read_lookups(job: Job) -> list[Lookup]:
    lookups = []
    for driver in job.role("driver"):
        services = [service_at(job, url) for url in driver.flag("--url")]
        for at, index, far, delay, away in driver.notes("lookup"):
            if job.covers(due := at - delay / 1000) and (service := services[index]):
                lookups.append(Lookup(driver, service, far == 1, due, at - away / 1000, at))
    return lookups


def circumstances(job: Job) -> dict[str, Callable[[Lookup], bool]]:
    """None may depend on the lookup's own length, or the slow ones would meet it by chance."""
    steps = {service: service.spans("view") for service in job.role("service")}

    def use(process: Process, lookup: Lookup) -> dict[str, float]:
        return process.machine.use(lookup.due, lookup.due + 1)

    def is_full(process: Process, lookup: Lookup) -> bool:
        return use(process, lookup)["busy"] + use(process, lookup)["stolen"] > 0.85

    def pings_slowly(process: Process, moment: float) -> bool:
        return process.machine.worst_ping(moment, moment) > SLOW_PING_MILLIS

    return {
        "it may cross the country": lambda it: it.is_far,
        "the driver sent it 10 ms late": lambda it: it.sent - it.due > 10,
        "the driver's machine lost 20%": lambda it: use(it.driver, it)["stolen"] >= STOLEN,
        "the driver's next ping took 10 ms": lambda it: pings_slowly(it.driver, it.due),
        "the service's machine lost 20%": lambda it: use(it.service, it)["stolen"] >= STOLEN,
        "the service's machine was under 15% idle": lambda it: is_full(it.service, it),
        "the service's next ping took 10 ms": lambda it: pings_slowly(it.service, it.sent),
        "the service was collecting": lambda it: it.service.collections.overlap(
            it.sent, it.sent + 1
        )
        > 0,
        "the service was taking up a run": lambda it: steps[it.service].overlap(
            it.sent, it.sent + 1
        )
        > 0,
    }


def print_lookups(job: Job) -> None:
    lookups, tests = read_lookups(job), circumstances(job)
    groups = {"always": lookups}
    groups |= {name: list(filter(test, lookups)) for name, test in tests.items()}
    met = {id(it) for name in tests for it in groups[name]}
    groups["none of those"] = [it for it in lookups if id(it) not in met]
    slow = quantile((it.delay() for it in lookups), 0.99)
    slow_count = sum(it.delay() >= slow for it in lookups)

    def row(name: str, some: list[Lookup]) -> list[object]:
        delays = [it.delay() for it in some]
        slowest = sum(delay >= slow for delay in delays) / slow_count
        shares = f"{len(some) / len(lookups):.1%}", f"{slowest:.0%}"
        return [name, *shares, quantile(delays, 0.5), quantile(delays, 0.99)]

    if lookups:
        print(f"{len(lookups):,} sampled lookups, in ms:\n")
        head = ["when", "of all", "of the slowest 1%", "p50", "p99"]
        print_table(head, (row(name, some) for name, some in groups.items()))
