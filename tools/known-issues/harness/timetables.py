"""Adds small GTFS feeds and GTFS-Realtime messages to services.py."""

import datetime
import sys
import time
import zoneinfo
from pathlib import Path
from urllib.parse import urlencode

from .services import healthy, load, node, ok, serve

sys.path.append(str(Path(__file__).resolve().parents[2] / "audit"))
from timetable import field  # noqa: E402

# Ten days ahead, so that no script depends on the time of day.
DAY = datetime.date.today() + datetime.timedelta(10)
ZONE = "Europe/Paris"
ADDED, CANCELED, REPLACEMENT, NEW = 1, 3, 5, 8
SKIPPED, NO_DATA = 1, 2


def moment(clock: str) -> datetime.datetime:
    return datetime.datetime.combine(
        DAY, datetime.time.fromisoformat(clock), zoneinfo.ZoneInfo(ZONE)
    )


def at(clock: str) -> str:
    return moment(clock).isoformat()


def epoch(clock: str) -> int:
    return int(moment(clock).timestamp())


def feed(folder: str, stops: dict, trips: dict, /, **tables: str) -> None:
    """A stop is (longitude, latitude[, its station, or 1 if it is one]). A trip is
    "STOP TIME [PICKUP DROP_OFF], ...", and has a route of its own. Tables replace whole files."""
    files = {
        "agency": ["agency_name,agency_url,agency_timezone", f"Town,https://example.org,{ZONE}"],
        "calendar": [
            "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,"
            "start_date,end_date",
            f"all,1,1,1,1,1,1,1,{DAY.year - 1}0101,{DAY.year + 1}1231",
        ],
        "stops": ["stop_id,stop_name,stop_lon,stop_lat,location_type,parent_station"],
        "routes": ["route_id,route_short_name,route_type", *(f"{it},{it},3" for it in trips)],
        "trips": ["route_id,service_id,trip_id", *(f"{it},all,{it}" for it in trips)],
        "stop_times": [
            "trip_id,arrival_time,departure_time,stop_id,stop_sequence,pickup_type,drop_off_type"
        ],
    }
    for stop, (longitude, latitude, *station) in stops.items():
        kind = "1," if station == [1] else "0," + "".join(station)
        files["stops"].append(f"{stop},{stop},{longitude},{latitude},{kind}")
    for trip, calls in trips.items():
        for sequence, one in enumerate(calls.split(","), 1):
            stop, clock, *doors = one.split()
            row = [trip, clock + ":00", clock + ":00", stop, str(sequence), *(doors or "00")]
            files["stop_times"].append(",".join(row))
    Path(folder).mkdir(exist_ok=True)
    for name, lines in files.items():
        Path(folder, name + ".txt").write_text("\n".join(lines) + "\n")
    for name, text in tables.items():
        Path(folder, name + ".txt").write_text(text)


def cluster() -> None:
    node()
    healthy(1)


def up(*what_to_load: str) -> None:
    cluster()
    load(*what_to_load)
    serve(0)


def query(path: str, **words: object) -> str:
    """`from_` stands for `from`."""
    return path + "?" + urlencode({name.rstrip("_"): it for name, it in words.items()})


def journeys(**words: object) -> list[dict]:
    return ok(0, query("/v1/journeys", **words))["journeys"]


def brief(found: list[dict]) -> list[str]:
    def leg(it: dict) -> str:
        start, end = it["departure"][11:19], it["arrival"][11:19]
        return f"{it['trip'] or it['mode']} {it['from_stop']} {start} > {it['to_stop']} {end}"

    return [" | ".join(map(leg, journey["legs"])) for journey in found]


def post(body: bytes) -> dict:
    return ok(0, "/v1/gtfs-rt", body)


def fields(*pairs: tuple[int, object]) -> bytes:
    return b"".join(field(number, value) for number, value in pairs if value is not None)


def event(delay=None, time=None, scheduled=None) -> bytes:
    return fields((1, delay), (2, time), (4, scheduled))


def update(sequence, stop=None, both=None, how=None, assigned=None, pickup=None, drop_off=None):
    """One call of a trip. `both` is the event of its arrival and of its departure."""
    properties = fields((1, assigned), (3, pickup), (4, drop_off)) or None
    return fields((1, sequence), (2, both), (3, both), (4, stop), (5, how), (6, properties))


def entity(name, trip=None, updates=(), how=None, start=None, route=None, deleted=False) -> bytes:
    if deleted:
        return fields((1, name), (2, 1))
    which = fields((1, trip), (2, start), (3, DAY.strftime("%Y%m%d")), (4, how), (5, route))
    return fields((1, name), (3, fields((1, which), *((2, it) for it in updates))))


def message(*entities: bytes, full: bool = True, made: int | None = None) -> bytes:
    header = fields((1, "2.0"), (2, int(not full)), (3, made or int(time.time())))
    return fields((1, header), *((2, it) for it in entities))
