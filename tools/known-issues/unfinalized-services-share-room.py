#!/usr/bin/env python3
# A map of 0.4.0 lies on a node with little room. While a run is open, nine services are each sent
# 50 far edges. Passes if the run then ends. CONTROL=1 finalizes the upgrade first.

import zipfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from harness.maps import CONTROL, PORT, judge, say, serve, start
from harness.tight_room import add_far_edges, fill_another_space, has_run_stopped_for_room
from harness.tight_room import small_node

FIXTURE = Path(__file__).parents[2] / "apps/meridian/app/src/test/resources/loaded-space-4.zip"
SERVICES = 9


def operate(*words: str) -> None:
    command = start(None, "blackboard", *words, "--cluster", f"127.0.0.1:{PORT}")
    said = command.communicate(timeout=120)[0]
    assert command.returncode == 0, said


def main() -> bool:
    small_node("--level", 4)
    operate("restore", zipfile.ZipFile(FIXTURE).extract("backup"))
    if CONTROL:
        operate("cluster", "finalize")
    for service in range(SERVICES):
        serve(at=service, mb=200)
    fill_another_space()
    operate("pause", "--space", "meridian", "repair cell")
    add_edges_at = partial(add_far_edges, 50, 2025)
    assert add_edges_at(0) == 200
    with ThreadPoolExecutor(SERVICES) as pool:
        say("the others answer", list(pool.map(add_edges_at, range(1, SERVICES))))
    operate("resume", "--space", "meridian", "repair cell")
    return has_run_stopped_for_room()


judge(main)
