#!/usr/bin/env python3
# A run of Meridian's space is held up, here by a paused rule. Passes if its Kafka reader goes on
# saving rows, as other feeds can. CONTROL=1 holds up no run.

from harness.maps import CONTROL, PORT, judge, ok, say, start
from harness.topics import Kafka, Record, follow, now, serve_town, until, within


def main() -> bool:
    kafka = Kafka()
    serve_town()
    kafka.ask("create", "rows", 1)
    reader = follow("rows")
    kafka.send("rows", [Record(0, now(), "edge", "4,7,100000")])
    until("the first row is read", lambda: kafka.has_read(1, "rows"))
    if not CONTROL:
        space = "--cluster", f"127.0.0.1:{PORT}", "--space", "meridian"
        assert start("pause.log", "blackboard", "pause", "repair cell", *space).wait(60) == 0
    for count in range(2, 6):
        kafka.send("rows", [Record(0, now(), "edge", f"4,7,{count}00000")])
        if not within(20, lambda: kafka.has_read(count, "rows")):
            assert reader.poll() is None
            say("stuck at row", count, "while HTTP saves:", ok("/v1/traffic", "7,4,100000"))
            return True
    return False


judge(main)
