#!/usr/bin/env python3
# A bus gate is a traffic light with motor_vehicle=no. CONTROL=1 leaves highway=traffic_signals off
# the node.

from harness.maps import CONTROL, judge, up
from harness.streets import ROUND, path, town


def main():
    gate = {"motor_vehicle": "no", "bus": "yes"} | (
        {} if CONTROL else {"highway": "traffic_signals"}
    )
    up(town({}, {2: (160, 0, gate)}))
    return path("car") != ROUND


judge(main)
