#!/usr/bin/env python3
# A key function hashes a mutable list of enums' names, which is the same in every process.
# CONTROL=1 hashes one name.

from harness.one_node import CONTROL, deploy, judge, node

RECORDS = "enum Color { RED, BLUE } record Flag(List<Color> colors) {}"
ONE_NAME = "flag.colors().getFirst().name()"
ALL_NAMES = "flag.colors().stream().map(Color::name).collect(java.util.stream.Collectors.toList())"


def main() -> bool:
    node()
    names = ONE_NAME if CONTROL else ALL_NAMES
    try:
        deploy("s", RECORDS, f"rules.bag(Flag.class, ids, flag -> (long) {names}.hashCode());", 1)
    except RuntimeError as refusal:
        if "would differ between processes" not in str(refusal):
            raise
        print(refusal)
        return True
    return False


judge(main)
