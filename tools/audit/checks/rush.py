"""Replays the rush's updates, and holds its sampled answers and its final state against them."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from checks import roads
from checks.verdict import Verdict, answered
from feeds import STREET_FEEDS, Feeds


class Batches:
    """Some requests' rows, in lists that each have one run. They are worked out when needed."""

    def __init__(self, feeds, parts):
        self.feeds, self.parts = feeds, parts

    def __iter__(self):
        for run, feed, number, mask in self.parts:
            rows = self.feeds.rows(feed, number)
            if mask != 2 ** len(rows) - 1:
                rows = [row for place, row in enumerate(rows) if mask >> place & 1]
            yield run, rows


def check(record, folder):
    exact = Verdict("rush-exact", "at a high rate, with a storm at the hub, answers stay exact")
    kept = Verdict("rush-traffic", "at that rate every row applies once and in order")
    fresh = Verdict("rush-fresh", "at that rate a default lookup covers all acknowledged writes")
    for plan in record["rush.plan"]:
        feeds = Feeds(folder / "rush", plan["rate"])
        writes, answers = answered(record["rush.traffic"]), answered(record["rush.route"])
        parts = [
            (run, write["feed"], write["number"], mask)
            for write in writes
            for run, mask in write["got"]["runs"]
            if run is not None
        ]
        for write in writes:
            included = sum(mask for run, mask in write["got"]["runs"] if run is not None)
            kept.require(included == 2 ** write["count"] - 1, f"not a run for each row: {write}")
            storm = write["feed"] >= STREET_FEEDS
            exact.saw("updates at the hub" if storm else "other updates", write["count"])
        with ThreadPoolExecutor() as beside:
            by_run = Batches(feeds, sorted(parts))
            judged = beside.submit(roads.exactness, exact, folder / "rush", by_run, [], answers)
            roads.final_state(kept, folder / "rush", Batches(feeds, parts), record, "rush")
            judged.result()
        saved = [(e["end"], run) for e in writes for run, _ in e["got"]["runs"]]
        roads.freshness(fresh, saved, answers)
        for some in record["rush.lookups"]:
            exact.saw("lookups answered", some["statuses"].get("200", 0))
            odd = some["statuses"].keys() - {"200", "429", "503", "none"}
            exact.require(not odd, f"a fault may cause only 429 or 503: {some}")
        exact.saw(
            "edges", record["rush.status"][-1]["got"]["edges"] if record["rush.status"] else 0
        )
        exact.saw("revisions of its program", len(record["rush.revise"]))
    return [exact, kept, fresh]


def check_cost(record):
    verdict = Verdict("few-tasks", "an update costs at most one task at its door, and one a level")
    for status in record["rush.status"]:
        levels = 1 + next(n for n in itertools.count() if 256 * 8**n >= status["got"]["vertices"])
        for update in record["rush.alone"]:
            fired = {
                rule: update["after"][rule] - update["before"][rule] for rule in update["after"]
            }
            doors = fired.pop("open door")
            tasks = sum(fired.values())
            verdict.require(0 <= doors <= 1, f"{doors} tasks at doors")
            verdict.require(0 <= tasks <= levels, f"{tasks} tasks for {levels} levels")
            verdict.saw("lone updates", 1)
            verdict.saw("their tasks", tasks)
    return [verdict]
