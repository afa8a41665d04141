"""What the machines and their threads did, whichever run it was for."""

import collections
import contextlib
import statistics

from notes import Job, mean, print_table, quantile

ROLES = ("node", "service", "driver")
LAG_SECONDS = (0.5, 1, 2, 5, 10, 30, 60, 120)


def print_use(job: Job) -> None:
    rows = []
    for role in ROLES:
        machines = {process.machine for process in job.role(role)}
        uses = [machine.use(job.start, job.end) for machine in machines]
        trips = [trip for it in machines for at, trip in it.trips if job.covers(at)]
        pauses = [it for each in job.role(role) for at, it in each.pauses.spans if job.covers(at)]
        syncs = [it for each in job.role(role) for at, it in each.notes("sync") if job.covers(at)]
        row: list[object] = [role, len(machines), sum(it.cores for it in machines)]
        for name, unit in (
            ("busy", 0.01),
            ("stolen", 0.01),
            ("in", 1e6),
            ("out", 1e6),
            ("disk", 1e6),
        ):
            values = [use[name] / unit for use in uses if use[name] >= 0]
            row.append(f"{mean(values):.0f} / {quantile(values, 1):.0f}")
        for millis in (trips, [micros / 1000 for micros in syncs], pauses):
            row.append(
                f"{quantile(millis, 0.5):.1f} / {quantile(millis, 0.99):.1f}" if millis else ""
            )
        rows += [row] if machines else []
    print("Machines. Pairs are the mean and the most, or for ms the p50 and the p99:\n")
    head = ["role", "machines", "cores", "% busy", "% stolen", "MB/s in", "out", "to disk"]
    print_table([*head, "ms ping", "sync", "pause"], rows)


def print_threads(job: Job) -> None:
    ran: dict[tuple[str, str], float] = collections.Counter()
    waited: dict[tuple[str, str], float] = collections.Counter()
    for machine in job.machines:
        roles = {process.pid: process.role for process in machine.processes}
        for at, pid, kind, *micros in machine.lines.get("threads", []):
            if job.covers(machine.time(int(at))) and roles.get(pid):
                for sums, gain in zip((ran, waited), micros):
                    sums[roles[pid], kind] += int(gain) / 1000 / (job.end - job.start)
    least = sum(ran.values()) / 400
    order = sorted((key for key in ran if ran[key] > least), key=lambda key: (key[0], -ran[key]))
    print("Threads, in cores of all machines together:\n")
    head = ["role", "threads", "ran", "waited for a core"]
    print_table(head, ([*key, ran[key], waited[key]] for key in order))


def print_theft(job: Job) -> None:
    """Says whether a machine's loss tells anything about its later ones."""
    halves = range(int(job.start), int(job.end), 500)
    series = [[it.use(at, at + 1)["stolen"] for at in halves] for it in job.machines]
    row: list[object] = []
    for seconds in LAG_SECONDS:
        lag = int(2 * seconds)
        pairs = [(a, b) for each in series for a, b in zip(each, each[lag:]) if a + b >= 0]
        row.append("")
        with contextlib.suppress(statistics.StatisticsError, TypeError):
            row[-1] = f"{statistics.correlation(*zip(*pairs)):.2f}"
    if any(row):
        print("The correlation of a machine's stolen time with its own, so many seconds later:\n")
        print_table(list(map(str, LAG_SECONDS)), [row])
