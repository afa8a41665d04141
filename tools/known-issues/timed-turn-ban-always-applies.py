#!/usr/bin/env python3
# A left turn is banned on weekdays from 7 to 9, by hour_on and its kin. Passes if the ban is
# ignored, as the manual says of such bans. CONTROL=1 writes the same ban as
# restriction:conditional.


from harness.maps import CONTROL, judge, ok, osm, say, up


def main():
    hours = {"day_on": "Monday", "day_off": "Friday", "hour_on": "07:00", "hour_off": "09:00"}
    rule = (
        (None, 1, 2, 2, {"restriction:conditional": "no_left_turn @ (Mo-Fr 07:00-09:00)"})
        if CONTROL
        else ("no_left_turn", 1, 2, 2, hours)
    )
    say(
        up(
            osm(
                "map.osm",
                {1: (0, 0), 2: (100, 0), 3: (100, 100), 4: (900, 0), 5: (900, 100)},
                {1: ([1, 2], {}), 2: ([2, 3], {}), 3: ([2, 4, 5, 3], {})},
                [rule],
            )
        )
    )
    reply = ok("/v1/route?from=1&to=3&path=true")
    say(reply)
    return reply["path"] != [1, 2, 3]


judge(main)
