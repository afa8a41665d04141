"""Replays the rush's updates, and holds its sampled answers and its final state against them."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks import roads
from checks.verdict import Verdict, answered
from feeds import STREET_FEEDS, Feeds
from graph import Graph


class Rows:
    """Some requests' rows, each with its run. They are worked out as they are needed."""

    def __init__(self, feeds, parts):
        self.feeds, self.parts = feeds, parts

    def __iter__(self):
        for run, feed, number, mask in self.parts:
            for place, row in enumerate(self.feeds.rows(feed, number)):
                if mask >> place & 1:
                    yield run, row


def check(record, folder):
    exact = Verdict("rush-exact", "at a high rate, with a storm at the hub, answers stay exact")
    kept = Verdict("rush-traffic", "at that rate every row applies once and in order")
    fresh = Verdict("rush-fresh", "at that rate a default lookup covers all acknowledged writes")
    for plan in record["rush.plan"]:
        graph = Graph(folder / "rush")
        feeds = Feeds(folder / "rush", graph, plan["rate"])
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
        with ThreadPoolExecutor() as beside:
            by_run = Rows(feeds, sorted(parts))
            judged = beside.submit(roads.exactness, exact, folder / "rush", by_run, [], answers)
            roads.final_state(kept, graph, Rows(feeds, parts), record, "rush")
            judged.result()
        saved = [(e["end"], run) for e in writes for run, _ in e["got"]["runs"]]
        roads.freshness(fresh, saved, answers)
        rates(exact, plan, writes, record["rush.lookups"])
    return [exact, kept, fresh]


def rates(verdict, plan, writes, lookups):
    """What was really carried, in whole seconds, so that a pass at a lower rate is not mistaken."""
    updates, answers = Counter(), Counter()
    for write in writes:
        storm = write["feed"] >= STREET_FEEDS
        verdict.saw("updates at the hub" if storm else "other updates", write["count"])
        updates[int(write["end"])] += 0 if storm else write["count"]
    for some in lookups:
        count, seconds = some["statuses"].get("200", 0), some["end"] - some["begin"]
        verdict.saw("lookups answered", count)
        odd = some["statuses"].keys() - {"200", "429", "503", "none"}
        verdict.require(not odd, f"a fault may cause only 429 or 503: {some}")
        for second in range(int(some["begin"]), int(some["end"])):
            answers[second] += count / seconds
    full = [
        second
        for second, count in updates.items()
        if count >= 0.95 * plan["rate"] and answers[second] >= 0.95 * plan["lookups"]
    ]
    verdict.saw("seconds", max(updates, default=0) - min(updates, default=0))
    verdict.saw(f"of them at {plan['rate']:,} updates and their lookups", len(full))
