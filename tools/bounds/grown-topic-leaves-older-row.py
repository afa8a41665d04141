#!/usr/bin/env python3
# A topic grows, and an edge's key moves to the new partition. Its next row comes from a producer
# whose clock is a minute slow. The brokers date the records, as the manual advises. Passes if the
# edge ends with that row. CONTROL=1 keeps the producers' dates, and shows the bound.

from harness.maps import CONTROL, judge, ok, say
from harness.topics import Kafka, Record, follow, now, serve_town, until


def main() -> bool:
    kafka = Kafka()
    serve_town()
    dated_by = "CreateTime" if CONTROL else "LogAppendTime"
    kafka.ask("create", "rows", 1, f"message.timestamp.type={dated_by}")
    kafka.send("rows", [Record(0, now(), "edge", "4,7,111000")])
    kafka.ask("grow", "rows", 2)
    kafka.send("rows", [Record(1, now() - 60_000, "edge", "4,7,222000")])
    follow("rows")
    until("both rows are read", lambda: kafka.has_read(2, "rows"))
    ok("/v1/route?from=4&to=7")
    [[_, _, weight]] = ok("/v1/traffic")["rows"]
    say("the edge's weight:", weight)
    assert weight in (111000, 222000)
    return weight == 111000


judge(main)
