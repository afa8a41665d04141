#!/usr/bin/env python3
# One node of four misses a release, two others are lost, and the loss is accepted. The origins
# survive that. Passes if 'load --replace' with the same file keeps them. CONTROL=1 has the node
# miss only some traffic.


from harness.loss import SIDE, lose, origins, release
from harness.services import judge, ok, say


def define(_):
    ok(
        0,
        "/v1/origins",
        "\n".join(f"o{k},{v},60000" for k in range(4) for v in range(1 + k, SIDE * SIDE, 250)),
    )


def sizes(some):
    return {name: len(members) for name, members in some.items()}


def main():
    lose(before=define)
    survived = origins()
    say("after the loss:", sizes(survived))
    if len(survived) != 4:
        raise RuntimeError("the origins did not survive the loss itself")
    for line in release()[1].splitlines():
        if "origin" in line:
            say(line[:110])
    kept = origins()
    say("after the rebuild:", sizes(kept))
    return kept != survived


judge(main)
