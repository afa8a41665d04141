"""Made-up cities as GTFS, messages of GTFS-Realtime, and a connection scan to judge journeys."""

import math
import random
import zipfile
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

DAY = 86400
DATE = "20270301"
MIDNIGHT = int(datetime.strptime(DATE, "%Y%m%d").replace(tzinfo=UTC).timestamp())
STOP_DEGREES = 0.003
CITIES_ACROSS = 7
CANCELLED = None


@dataclass
class Line:
    """Its trips are named after it, with their numbers."""

    name: str
    stops: list[str]
    offsets: list[int]
    starts: list[int]


@dataclass
class Region:
    """Square cities half a degree apart, with a railway between each one's middle and the next."""

    cities: int
    side: int
    lines_a_city: int
    trips_a_line: int

    def stop(self, city: int, x: int, y: int) -> str:
        return f"{city}-{x}-{y}"

    def any_stop(self, city: int, dice: random.Random) -> str:
        return self.stop(city, dice.randrange(self.side), dice.randrange(self.side))

    def positions(self) -> dict[str, tuple[float, float]]:
        dice = random.Random(1)
        return {
            self.stop(city, x, y): (
                30 + city % CITIES_ACROSS / 2 + (x + dice.random() / 2) * STOP_DEGREES,
                city // CITIES_ACROSS / 2 + (y + dice.random() / 2) * STOP_DEGREES,
            )
            for city in range(self.cities)
            for x in range(self.side)
            for y in range(self.side)
        }

    def lines(self) -> list[Line]:
        dice, lines = random.Random(2), []

        def add(stops: list[str], least_hop: int) -> None:
            for way in stops, stops[::-1]:
                offsets = [0]
                for _ in way[1:]:
                    offsets.append(offsets[-1] + dice.randrange(least_hop, 2 * least_hop))
                headway = 18 * 3600 // self.trips_a_line
                first = 5 * 3600 + dice.randrange(headway)
                starts = [first + headway * trip for trip in range(self.trips_a_line)]
                lines.append(Line(f"L{len(lines)}", way, offsets, starts))

        middle = self.side // 2
        for city in range(self.cities):
            for _ in range(self.lines_a_city // 2):
                add([self.stop(city, *point) for point in self.crossing(dice)], 60)
            for other in city - 1, city - CITIES_ACROSS:
                if other >= 0:
                    add([self.stop(end, middle, middle) for end in (city, other)], 1200)
        return lines

    def crossing(self, dice: random.Random) -> list[tuple[int, int]]:
        """A wandering way from one edge of a city to the other."""
        across, drift, points = dice.randrange(self.side), dice.uniform(-1, 1), []
        along = dice.randrange(2)
        while along < self.side:
            points.append((along, min(self.side - 1, max(0, round(across)))))
            along += dice.choice([1, 2, 2])
            across += drift + dice.uniform(-1, 1)
            drift = -drift if not 0 <= across < self.side else drift
        return points if dice.random() < 0.5 else [(y, x) for x, y in points]

    def write(self, path: Path, shift: int = 0) -> None:
        """Every trip runs daily in 2027, so many seconds after the time that its line gives."""
        lines = self.lines()
        clock = [f"{s // 3600:02}:{s // 60 % 60:02}:{s % 60:02}" for s in range(2 * DAY)]
        weekdays = "monday,tuesday,wednesday,thursday,friday,saturday,sunday"
        tables = {
            "agency": ["agency_id,agency_name,agency_url,agency_timezone"]
            + ["a,Region,https://example.com,UTC"],
            "calendar": [f"service_id,{weekdays},start_date,end_date"]
            + ["daily,1,1,1,1,1,1,1,20270101,20271231"],
            "stops": ["stop_id,stop_name,stop_lon,stop_lat"]
            + [f"{stop},{stop},{x:.6f},{y:.6f}" for stop, (x, y) in self.positions().items()],
            "routes": ["route_id,agency_id,route_short_name,route_type"]
            + [f"{line.name},a,{line.name},3" for line in lines],
            "trips": ["route_id,service_id,trip_id"]
            + [f"{it.name},daily,{it.name}.{n}" for it in lines for n in range(len(it.starts))],
        }
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as feed:
            for name, rows in tables.items():
                feed.writestr(f"{name}.txt", "\n".join(rows) + "\n")
            with feed.open("stop_times.txt", "w", force_zip64=True) as calls:
                calls.write(b"trip_id,arrival_time,departure_time,stop_id,stop_sequence\n")
                for line in lines:
                    rows = (
                        f"{line.name}.{n},{time},{time},{stop},{call}\n"
                        for n, start in enumerate(line.starts)
                        for call, (stop, offset) in enumerate(zip(line.stops, line.offsets))
                        for time in [clock[start + offset + shift]]
                    )
                    calls.write("".join(rows).encode())


def field(number: int, value: int | str | bytes) -> bytes:
    """One field of a protobuf message."""

    def varint(whole: int) -> bytes:
        whole %= 1 << 64
        return bytes([whole]) if whole < 128 else bytes([whole % 128 + 128]) + varint(whole >> 7)

    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


def entity(trip: str, sequence: int, delay: int | None, date: str = DATE) -> bytes:
    """A trip is so late from one of its calls on, or is CANCELLED."""
    descriptor = field(1, trip) + field(3, date)
    if delay is CANCELLED:
        update = field(1, descriptor + field(4, 3))
    else:
        update = field(1, descriptor) + field(2, field(1, sequence) + field(2, field(1, delay)))
    return field(2, field(1, trip) + field(3, update))


def message(entities: list[bytes], is_full: bool) -> bytes:
    return field(1, field(1, "2.0") + field(2, int(not is_full))) + b"".join(entities)


def instant(second: int) -> str:
    return datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def second_of(text: str) -> int:
    return int(datetime.fromisoformat(text).timestamp())


def connections(lines: list[Line], reports: dict, shift: int = 0) -> list[tuple]:
    """The hops of DATE's trips, by departure. Reports give a trip's first late call and delay."""
    hops = []
    for line in lines:
        for number, start in enumerate(line.starts):
            trip = f"{line.name}.{number}"
            first, delay = reports.get(trip, (0, 0))
            if delay is not CANCELLED:
                times = [
                    MIDNIGHT + start + shift + offset + delay * (call >= first)
                    for call, offset in enumerate(line.offsets)
                ]
                hops += zip(times, times[1:], line.stops, line.stops[1:], [trip] * len(times))
    return sorted(hops)


def scan(hops: list[tuple], start: str, end: str, window: range, change: int) -> list[list[int]]:
    """Each number of changes whose earliest arrival beats those with fewer, and that arrival."""
    arrivals, aboard = defaultdict(dict), {}
    for departure, arrival, here, there, trip in hops:
        if departure < window.start or arrival > window.stop:
            continue
        options = [rides + 1 for rides, at in arrivals[here].items() if at + change <= departure]
        options += [1] * (here == start) + [aboard.get(trip, math.inf)]
        aboard[trip] = rides = min(options)
        if rides < math.inf and arrival < arrivals[there].get(rides, math.inf):
            arrivals[there][rides] = arrival
    best = []
    for rides, arrival in sorted(arrivals[end].items()):
        if not best or arrival < best[-1][1]:
            best.append([rides - 1, arrival])
    return best
