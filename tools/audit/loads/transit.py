"""Meridian's timetables, beside the town's map: delays, journeys, and new editions."""

import itertools
import random
from argparse import Namespace

import commands
import timetable
from calls import Caller
from loads.releases import replace_map
from loads.space import Steps
from record import Recorder, now

CITY = timetable.Region(cities=1, side=8, lines_a_city=16, trips_a_line=24)
# The editions differ by these seconds, which tells their answers apart.
SHIFTS = [0, 7]
CHANGE_SECONDS, WITHIN_SECONDS = 90, 4 * 3600


class Transit:
    def __init__(self, options: Namespace, recorder: Recorder) -> None:
        self.options, self.recorder = options, recorder
        self.caller = Caller(options.town, recorder)
        self.lines = CITY.lines()
        self.shifts = itertools.cycle(SHIFTS)

    def prepare(self) -> None:
        for shift in SHIFTS:
            CITY.write(self.options.record / f"city-{shift}.zip", shift)
        self.release()
        self.report(is_full=True)

    def steps(self) -> Steps:
        return [(self.report, 0.3), (self.journey, 0.1), (self.release, 10)]

    def release(self) -> None:
        begin, shift = now(), next(self.shifts)
        words = (
            commands.HOME / "meridian",
            "load",
            "--cluster",
            self.options.cluster,
            "--space",
            "audit-town",
        )
        words += "--gtfs", self.options.record / f"city-{shift}.zip"
        attempts = replace_map(lambda: words)
        self.recorder.add("transit.release", begin=begin, end=now(), shift=shift, attempts=attempts)

    def report(self, is_full: bool = False) -> None:
        is_full, reports = is_full or random.random() < 0.1, {}
        for line in random.choices(self.lines, k=40):
            delay = random.choice([timetable.CANCELLED, *random.sample(range(4000), 9)])
            trip = f"{line.name}.{random.randrange(len(line.starts))}"
            reports[trip] = random.randrange(len(line.stops)), delay
        entities = [timetable.entity(trip, *report) for trip, report in reports.items()]
        body = timetable.message(entities, is_full)
        path = "/v1/gtfs-rt?feed=audit&ttl=864000"
        self.caller.keyed("transit.report", "POST", path, body, reports=reports, is_full=is_full)

    def journey(self) -> None:
        ends = random.sample(sorted({stop for line in self.lines for stop in line.stops}), 2)
        leaves = timetable.MIDNIGHT + random.randrange(5 * 3600, 20 * 3600)
        is_stale = random.random() < 0.3
        path = "/v1/journeys?from_stop={}&to_stop={}".format(*ends)
        path += f"&depart_at={timetable.instant(leaves)}&within_s={WITHIN_SECONDS}"
        path += f"&change_s={CHANGE_SECONDS}&walk_m=0" + "&stale=ok" * is_stale
        self.caller.call("transit.journey", "GET", path, ends=ends, leaves=leaves, stale=is_stale)

    def finish(self) -> None:
        self.journey()
