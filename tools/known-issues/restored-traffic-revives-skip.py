#!/usr/bin/env python3
# The offset of Meridian's reader is raised over a row, a backup is taken, and the offset is lowered
# again. Passes if the restored space gets that row too. CONTROL=1 backs up after the lowering.

from pathlib import Path

from harness.maps import CONTROL, PORT, judge, ok, say, serve, start
from harness.topics import Kafka, Record, follow, now, serve_town, until, within


def blackboard(*words: str) -> None:
    command = start(
        None, "blackboard", *words, "--cluster", f"127.0.0.1:{PORT}", "--space", "meridian"
    )
    said = command.communicate(timeout=120)[0]
    assert command.returncode == 0, said


def has_skipped_row() -> bool:
    ok("/v1/route?from=4&to=7")
    return [7, 4, 222000] in ok("/v1/traffic")["rows"]


def main() -> bool:
    kafka = Kafka()
    service = serve_town()
    kafka.ask("create", "rows", 1)

    def send(row: str) -> None:
        kafka.send("rows", [Record(0, now(), "edge", row)])

    def read(is_done, *more: str) -> None:
        Path("rows.log").write_text("")
        reader = follow("rows", *more)
        until("the reader is done", is_done)
        reader.terminate()
        reader.wait(60)
        say(Path("rows.log").read_text())

    send("4,7,111000")
    read(lambda: kafka.has_read(1, "rows"))
    send("7,4,222000")
    kafka.ask("set-offset", "rows", 2)
    read(lambda: "skipping" in Path("rows.log").read_text())
    if not CONTROL:
        blackboard("backup", "map.backup")
    kafka.ask("set-offset", "rows", 1)
    read(lambda: kafka.has_read(2, "rows"))
    until("the skipped row shows", has_skipped_row)
    if CONTROL:
        blackboard("backup", "map.backup")
    service.terminate()
    service.wait(60)
    blackboard("drop")
    blackboard("restore", "map.backup")
    serve()
    send("4,7,333000")
    read(lambda: kafka.has_read(3, "rows"), "--restored")
    return not within(5, has_skipped_row)


judge(main)
