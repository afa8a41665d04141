#!/usr/bin/env python3
# A row from Kafka sets an edge, another feed overwrites it, and the space is backed up and
# restored. The reader starts again, with a new group if it refuses its old one. Passes if the edge
# keeps the later weight. CONTROL=1 leaves out the restore.

from harness.maps import CONTROL, PORT, judge, ok, say, serve, start
from harness.topics import BROKER, SERVICE_PORT, Kafka, Record, follow, now, serve_town, until


def blackboard(*words: str) -> None:
    command = start(None, "blackboard", *words, "--cluster", f"127.0.0.1:{PORT}")
    said = command.communicate(timeout=120)[0]
    assert command.returncode == 0, said


def main() -> bool:
    kafka = Kafka()
    service = serve_town()
    kafka.ask("create", "rows", 1)
    kafka.send("rows", [Record(0, now(), "4,7", "4,7,111000")])
    reader = follow("rows")
    until("the row is read", lambda: kafka.has_read(1, "rows"))
    reader.terminate()
    reader.wait(60)
    ok("/v1/traffic", "4,7,222000")
    if not CONTROL:
        service.kill()
        blackboard("backup", "map.backup", "--space", "meridian")
        blackboard("restore", "map.backup", "--space", "restored")
        serve("--space", "restored")
    kafka.send("rows", [Record(0, now(), "2,3", "2,3,333000")])
    reader = follow("rows")
    until("it ends or catches up", lambda: reader.poll() is not None or kafka.has_read(2, "rows"))
    if reader.poll() is not None:
        words = ["--url", f"http://127.0.0.1:{SERVICE_PORT}", "--kafka", BROKER, "--topic", "rows"]
        start("new.log", "meridian", "traffic", *words, "--group", "new")
        until("a new group catches up", lambda: kafka.has_read(2, "new"))
    ok("/v1/route?from=4&to=7")
    rows = ok("/v1/traffic")["rows"]
    say(rows)
    assert [2, 3, 333000] in rows
    return [4, 7, 111000] in rows


judge(main)
