"""Holds every one of Meridian's answers against Dijkstra on the graph of the run that it names."""

import multiprocessing
import os
import signal
from collections import deque

from checks.verdict import Highest, Verdict, answered
from graph import Graph, parse_origins

# One Dijkstra.java is started for so many bytes of graph or answers, and each holds all the graph.
BYTES_A_WORKER, ANSWERS_A_WORKER, MOST_WORKERS = 4 << 20, 5000, 8


def check(record, folder):
    answers, rows, origins = history(record, "road")
    exact = Verdict("route-exact", "an answer, path included, is exact for the run that it names")
    exactness(exact, folder, by_run(rows), by_run(origins), answers)
    exact.saw("unreachable", sum(answer["got"].get("reachable") is False for answer in answers))
    exact.saw("tables and reach sets", sum(answer["op"] != "road.route" for answer in answers))
    for reach in record["road.reach"]:
        exact.require(
            len(set(reach.get("runs", []))) <= 1, f"pages of the runs {reach.get('runs')}"
        )
        exact.saw("later pages", len(reach.get("runs", [0])) - 1)

    fresh = Verdict("route-fresh", "a lookup covers all acknowledged writes, or its min_run")
    freshness(fresh, acknowledged(record, "road"), answers)
    fresh.saw("with min_run", sum("min_run" in answer["ask"] for answer in answers))
    for asked in record["road.dropped"]:
        fresh.require(asked["status"] != 200, f"a removed origin was answered: {asked}")
    fresh.saw("of removed origins", len(record["road.dropped"]))
    return [exact, fresh, traffic(record, folder, rows)]


def history(record, prefix):
    """The answers, and the rows and origins with their runs."""
    answers = answered(a for op in ("route", "table", "reach") for a in record[f"{prefix}.{op}"])
    rows = [
        (run, [row])
        for event in answered(record[f"{prefix}.traffic"])
        for run, row in zip(event["got"]["runs"], event["rows"])
        if run is not None
    ]
    origins = [(e["got"]["run"], e["sent"]) for e in answered(record[f"{prefix}.origin"])]
    return answers, rows, origins


def by_run(changes):
    """The sort is stable, so one edge's rows stay in the order in which they were sent."""
    return sorted(changes, key=lambda change: change[0])


def acknowledged(record, prefix):
    traffic, origins = answered(record[f"{prefix}.traffic"]), answered(record[f"{prefix}.origin"])
    saved = [(event["end"], run) for event in traffic for run in event["got"]["runs"]]
    return saved + [(event["end"], event["got"]["run"]) for event in origins]


def exactness(verdict, folder, rows, origins, answers):
    """Lists of rows, and the origins, come with their runs, and in that order."""
    answers = sorted(answers, key=lambda answer: answer["got"]["run"])
    workers = 1 + (folder / "graph.gr").stat().st_size // BYTES_A_WORKER
    workers = min(workers + len(answers) // ANSWERS_A_WORKER, MOST_WORKERS, os.cpu_count())
    shares = [(folder, rows, origins, answers[n::workers]) for n in range(workers)]
    # With the handler that it would inherit, a worker can hang when the pool ends.
    plain_end = signal.signal, (signal.SIGTERM, signal.SIG_DFL)
    with multiprocessing.get_context("fork").Pool(workers, *plain_end) as pool:
        for mistakes in pool.starmap(mistakes_in, shares):
            verdict.violations += [mistake for _, mistake in mistakes]
        pool.close()
        pool.join()
    routes = [answer for answer in answers if answer["op"].endswith(".route")]
    verdict.saw("pairs", sum("from" in route["ask"] for route in routes))
    verdict.saw("from origins", sum("origin" in route["ask"] for route in routes))
    verdict.saw("paths", sum(bool(route["got"].get("path")) for route in routes))
    verdict.saw("runs", len({answer["got"]["run"] for answer in answers}))


def mistakes_in(folder, rows, origins, answers):
    with Graph(folder) as graph:
        return list(judge_all(graph, iter(rows), deque(origins), answers))


def judge_all(graph, rows, origins, answers):
    judges = {"route": judge_route, "table": judge_table, "reach": judge_reach}
    coming = next(rows, None)
    for answer in answers:
        got = answer["got"]
        while coming and coming[0] <= got["run"]:
            graph.apply(*coming)
            coming = next(rows, None)
        while origins and origins[0][0] <= got["run"]:
            graph.origins |= parse_origins(origins.popleft()[1].splitlines())
        if mistake := judges[answer["op"].partition(".")[2]](graph, answer["ask"], got):
            where = f"{answer['path']} at {answer['end']:.3f}, run {got['run']}"
            server = answer["tries"][-1]["server"] if "tries" in answer else "the rush"
            yield got["run"], f"{where}, from {server}: {mistake}"


def judge_route(graph, ask, got):
    if "error" in got:
        return f"it got {got}"
    sources, limit = graph.origins[ask["origin"]] if "origin" in ask else ([ask["from"]], None)
    # Searching no further than the answer saves time, and a longer true time then shows as None.
    bound = min((each for each in (limit, got["time"]) if each is not None), default=None)
    time = graph.times(sources, bound, [ask["to"]]).get(ask["to"])
    if (got["reachable"], got["time"]) != (time is not None, time):
        return f"the time is {time}, not {got['time']}"
    if "path" in ask and time is not None:
        path = got.get("path") or [None]
        if path[0] not in sources or path[-1] != ask["to"] or graph.length(path) != time:
            return f"{path} is no route of time {time}"


def judge_table(graph, _, got):
    rows = [graph.times([start], targets=got["to"]) for start in got["from"]]
    times = [[row.get(end) for end in got["to"]] for row in rows]
    if not times or times != got["times"]:
        return f"the times are {times}, not {got['times']}"


def judge_reach(graph, ask, got):
    times = graph.times(*graph.origins[ask["origin"]])
    if sorted(times.items()) != sorted(zip(got["vertices"], got["times"])):
        return f"its {len(got['vertices'])} vertices and times differ from the true {len(times)}"


def freshness(verdict, saved, answers):
    known = Highest((time, run) for time, run in saved if run is not None)
    for answer in answers:
        ask, run = answer["ask"], answer["got"]["run"]
        least = max(ask.get("min_run", 0), 0 if "stale" in ask else known.before(answer["begin"]))
        verdict.require(run >= least, f"{answer['path']} at {answer['end']:.3f}: {run} < {least}")
        verdict.saw("by default", "stale" not in ask and "min_run" not in ask)
        verdict.saw("stale", "stale" in ask)


def traffic(record, folder, rows):
    verdict = Verdict("traffic", "rows apply once and in order; bad ones are named, and do nothing")
    vertices = final_state(verdict, folder, rows, record, "road")
    for event in answered(record["road.traffic"]):
        got = event["got"]
        bad = [n for n, row in enumerate(event["rows"], 1) if max(row[:2]) > vertices]
        verdict.require(len(got["runs"]) == len(event["rows"]), f"too few or many runs: {event}")
        verdict.same(bad, [n for n, run in enumerate(got["runs"], 1) if run is None], "null runs")
        verdict.same(bad, [rejected["row"] for rejected in got["rejected"]], "rejections")
        verdict.saw("rejected rows", len(bad))
    verdict.require(not answered(record["road.malformed"]), "a malformed body was accepted")
    verdict.saw("malformed bodies", len(record["road.malformed"]))
    return verdict


def final_state(verdict, folder, batches, record, prefix):
    """Each edge's rows come in the order in which they were sent. Gives the count of vertices."""
    count = 0
    with Graph(folder) as graph:
        for run, rows in batches:
            graph.apply(run, rows)
            count += len(rows)
        for tail, head, run in graph.ask("setbacks"):
            verdict.require(False, f"{tail},{head} went back to run {run}")
        changed = [(*edge, weight) for edge, weight in graph.weights("changes").items()]
        listed = [tuple(row) for page in record[f"{prefix}.changes"] for row in page["got"]["rows"]]
        # An added edge that has been closed again may be listed or not.
        graph.apply(0, [(*row[:2], "reset") for row in listed if row[2] == "closed"])
        listed = [r for r in listed if r[2] != "closed" or graph.length(list(r[:2])) is not None]
    verdict.same(changed, listed, "changed edges at the end")
    for status in record[f"{prefix}.status"]:
        verdict.require(status["got"]["failed_tasks"] == 0, f"tasks failed: {status['got']}")
    verdict.saw("rows", count)
    return graph.vertices
