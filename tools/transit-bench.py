#!/usr/bin/env python3
"""Measures how soon a service shows delays, and how fast it plans journeys meanwhile.

First write a region's feed, and load it with 'meridian load --gtfs'. Then give a service's URL.
Requests are sent when they are due, and timed from then. A city has 20,000 trips and 2,025 stops.
"""

import argparse
import http.client
import json
import random
import re
import sys
import threading
import time
from bisect import bisect_right
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent / "audit"))
import timetable  # noqa: E402

MESSAGES_A_SECOND = 20
# A fifth of the delays go to this share of the trips.
HOT_SHARE = 0.01


class Service:
    def __init__(self, url: str) -> None:
        self.address, self.mine = urlsplit(url).netloc, threading.local()

    def call(self, target: str, body: bytes | None = None) -> bytes:
        """It tries again after a refusal, so that the delay counts."""
        if not hasattr(self.mine, "connection"):
            self.mine.connection = http.client.HTTPConnection(self.address, timeout=60)
        while True:
            self.mine.connection.request("POST" if body else "GET", target, body)
            reply = self.mine.connection.getresponse()
            text = reply.read()
            if reply.status == 200:
                return text
            if reply.status not in (429, 503):
                raise RuntimeError(f"{target}: {text}")
            time.sleep(0.02)

    def cpu_seconds(self) -> float:
        return float(re.search(rb"(?m)^process_cpu_seconds\S* (\S+)", self.call("/metrics"))[1])


def plan_messages(region: timetable.Region, rate: int, seconds: int) -> list[tuple[dict, bytes]]:
    trips = [f"{line.name}.{n}" for line in region.lines() for n in range(len(line.starts))]
    hot, messages = random.sample(trips, int(len(trips) * HOT_SHARE)), []
    for _ in range(seconds * MESSAGES_A_SECOND if rate else 0):
        delays = {}
        while len(delays) < rate // MESSAGES_A_SECOND:
            trip = random.choice(hot if random.random() < 0.2 else trips)
            delays[trip] = random.randrange(2400 if random.random() < 0.05 else 300)
        entities = [timetable.entity(trip, 0, delay) for trip, delay in delays.items()]
        messages.append((delays, timetable.message(entities, is_full=False)))
    return messages


def plan_journey(region: timetable.Region) -> str:
    city = int(region.cities * random.random() ** 2)
    ends = region.any_stop(city, random), region.any_stop(city, random)
    leaves = timetable.instant(timetable.MIDNIGHT + random.randrange(6 * 3600, 21 * 3600))
    return "/v1/journeys?from_stop={}&to_stop={}&depart_at={}&stale=ok".format(*ends, leaves)


def count_wrong(saved: list[tuple[int, dict]], replies: list[dict]) -> tuple[int, int]:
    """A ride must be as late as a message of the last run before its reply's says."""
    history = defaultdict(lambda: defaultdict(list))
    rides = [
        (reply["run"], leg)
        for reply in replies
        for journey in reply["journeys"]
        for leg in journey["legs"]
        if leg["trip"]
    ]
    ridden = {leg["trip"] for _, leg in rides}
    for run, delays in saved:
        for trip in ridden & delays.keys():
            history[trip][run].append(delays[trip])
    wrong = 0
    for run, leg in rides:
        runs = sorted(history[leg["trip"]])
        known = bisect_right(runs, run)
        late = timetable.second_of(leg["arrival"]) - timetable.second_of(leg["planned_arrival"])
        wrong += late not in (history[leg["trip"]][runs[known - 1]] if known else [0])
    return wrong, len(rides)


def measure(options: argparse.Namespace, region: timetable.Region) -> int:
    service, length = Service(options.url), options.warm_up + options.seconds
    messages = plan_messages(region, options.delays, length)
    saved, replies, waits = [], [], defaultdict(list)
    stop = region.stop(0, 0, 0)
    nowhere = f"/v1/journeys?from_stop={stop}&to_stop={stop}"
    service.call("/v1/gtfs-rt?feed=bench", timetable.message([], is_full=True))
    service.call(nowhere)

    def post(delays: dict, body: bytes) -> None:
        run = json.loads(service.call("/v1/gtfs-rt?feed=bench", body))["run"]
        saved.append((run, delays))
        service.call(f"{nowhere}&stale=ok&min_run={run}")

    def ask(target: str) -> None:
        replies.append(service.call(target))

    def timed(due: float, name: str, action, arguments: tuple) -> None:
        action(*arguments)
        if due >= start + options.warm_up:
            waits[name].append(1000 * (time.monotonic() - due))

    events = [(n / MESSAGES_A_SECOND, "A delay shows", post, it) for n, it in enumerate(messages)]
    events += [
        (n / options.journeys, "A journey takes", ask, (plan_journey(region),))
        for n in range(length * options.journeys)
    ]
    events.sort(key=lambda event: event[0])
    start, cpu, calls = time.monotonic(), None, []
    with ThreadPoolExecutor(256) as pool:
        for due, *event in events:
            if cpu is None and due >= options.warm_up:
                cpu = pool.submit(service.cpu_seconds)
            time.sleep(max(0, start + due - time.monotonic()))
            calls.append(pool.submit(timed, start + due, *event))
    for call in calls:
        call.result()
    print(f"The service used {(service.cpu_seconds() - cpu.result()) / options.seconds:.2f} cores")
    for name, times in sorted(waits.items()):
        times.sort()
        half, most = times[len(times) // 2], times[len(times) * 99 // 100]
        print(f"{name}: {half:.1f} ms at p50, {most:.1f} at p99, {times[-1]:.1f} at worst")
    wrong, rides = count_wrong(saved, list(map(json.loads, replies)))
    print(f"{wrong} of {rides:,} rides had the wrong delay for their run")
    return int(wrong > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("--write", type=Path, metavar="FEED.zip")
    what.add_argument("--url")
    parser.add_argument("--cities", type=int, default=50, help="default 50: a million trips")
    parser.add_argument("--delays", type=int, default=40_000, help="a second; default 40,000")
    parser.add_argument("--journeys", type=int, default=100, help="a second; default 100")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--warm-up", type=int, default=30, metavar="SECONDS")
    given = parser.parse_args()
    made_up = timetable.Region(given.cities, side=45, lines_a_city=200, trips_a_line=100)
    sys.exit(made_up.write(given.write) if given.write else measure(given, made_up))
