"""What a record shows about one promise."""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate

Record = dict[str, list[dict]]


class Verdict:
    def __init__(self, name, promise):
        self.name, self.promise = name, promise
        self.counts, self.notes = {}, {}
        self.violations = []

    def saw(self, what, count):
        """Evidence that the check had something to bite on. With a count of 0 it fails."""
        self.counts[what] = self.counts.get(what, 0) + count

    def note(self, what, count):
        """A figure for the reader, which may be 0."""
        self.notes[what] = count

    def require(self, holds, violation):
        if not holds:
            self.violations.append(violation)

    def same(self, expected, found, what):
        """Compares two multisets."""
        expected, found = Counter(expected), Counter(found)
        for word, wrong in ("missing", expected - found), ("extra or doubled", found - expected):
            self.require(not wrong, f"{len(wrong)} {what} {word}, such as {list(wrong)[:5]}")

    @property
    def kept(self):
        return not self.violations and bool(self.counts) and all(self.counts.values())


class Highest:
    """The highest value that some client knew before a given time."""

    def __init__(self, timed_values):
        ordered = sorted(timed_values)
        self.times = [time for time, _ in ordered]
        self.values = [0, *accumulate((value for _, value in ordered), max)]

    def before(self, time):
        return self.values[bisect_left(self.times, time)]


def answered(events):
    return [event for event in events if event["status"] == 200]


def sent(events):
    return [item for event in events for item in event["sent"]]


def received(events):
    return [item for event in answered(events) for item in event["got"].get("tuples", [])]


def scanned(events):
    return [item for event in events for item in event["tuples"]]


def ids(tuples):
    return [item["id"] for item in tuples]
