#!/usr/bin/env python3
# A map lies on a node with little room, and its only service takes the most far edges that it
# would. Passes if their run ends. CONTROL=1 sends 50.

from harness.maps import CONTROL, judge, load, say, serve
from harness.tight_room import add_far_edges, fill_another_space, has_run_stopped_for_room
from harness.tight_room import small_node


def main() -> bool:
    small_node()
    load("generated:6000:1")
    serve()
    fill_another_space()
    count = 50 if CONTROL else 3000
    while (status := add_far_edges(count, 1800)) == 413:
        count = count * 4 // 5
    say(count, "edges got", status)
    assert status == 200 and count > 0
    return has_run_stopped_for_room()


judge(main)
