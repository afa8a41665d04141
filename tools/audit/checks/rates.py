"""What the rush really carried in each second, and whose fault it was if that fell short."""

from collections import Counter, defaultdict

from checks.verdict import Verdict, answered
from feeds import STREET_FEEDS
from loads.rush import CATCH_UP_SECONDS, IN_TIME_SECONDS

WHOLE = 0.95
# The driver woke this late for a request, so it lacked a processor itself.
OVERSLEPT_SECONDS = 0.25


def check(record):
    verdict = Verdict("rush-rate", "between faults, the whole rate is carried")
    faults = record["fault"] + record["disturbance"]
    for plan in record["rush.plan"]:
        seconds, full, starved = carried(record, plan)
        disturbed = {
            second
            for fault in faults + record["outage"]
            for second in range(
                int(fault["begin"] - IN_TIME_SECONDS), int(fault["end"] + CATCH_UP_SECONDS) + 1
            )
        }
        calm = seconds - disturbed
        short = sorted(calm - full)
        verdict.require(len(short) <= (1 - WHOLE) * len(calm), f"short in the seconds {short}")
        verdict.saw("seconds", len(seconds))
        verdict.saw(f"of them at {plan['rate']:,} updates and their lookups", len(full))
        verdict.saw("seconds between faults", len(calm))
        verdict.note("short between faults", len(short))
        verdict.note("short in a fault", len(seconds & disturbed - full))
        verdict.note("short with the driver late", len(starved & seconds - full))
        struck = [int(fault["begin"] - IN_TIME_SECONDS) - 1 for fault in faults]
        verdict.note("faults", len(struck))
        verdict.note("of them begun at the whole rate", sum(second in full for second in struck))
    return [verdict]


def carried(record, plan):
    """A request counts for the time from when it was due until the next, if answered in time."""
    updates, lookups, starved, dues = Counter(), Counter(), set(), defaultdict(list)
    writes = [write for write in answered(record["rush.traffic"]) if write["feed"] < STREET_FEEDS]
    feed_rate = plan["rate"] / STREET_FEEDS
    for write in writes:
        begin, end = write["due"], write["due"] + write["count"] / feed_rate
        dues[write["feed"]].append(int(begin))
        if write["end"] - begin <= IN_TIME_SECONDS:
            for second in range(int(begin), int(end) + 1):
                updates[second] += feed_rate * (min(end, second + 1) - max(begin, second))
    for some in record["rush.lookups"]:
        lookups[int(some["due"])] += some["in_time"]
    for event in writes + record["rush.lookups"]:
        if event["overslept"] > OVERSLEPT_SECONDS:
            starved |= set(range(int(event["due"]), int(event["end"]) + 1))
    # The feeds start one after another, and stop likewise.
    first = max(map(min, dues.values()), default=0)
    last = min(map(max, dues.values()), default=0)
    seconds = set(range(first + 2, last - 2))
    full = {
        second
        for second in seconds
        if updates[second] >= WHOLE * plan["rate"] and lookups[second] >= WHOLE * plan["lookups"]
    }
    return seconds, full, starved
