#!/usr/bin/env python3
# only_right_turn sends a car into a dead-end street, whose last segment is then closed. Passes if
# the trip stays possible. CONTROL=1 leaves that segment out of the map instead.


from harness.maps import CONTROL, judge, legs, ok, osm, place, say, up


def main():
    nodes = {
        1: (0, 0),
        2: (400, 0),
        3: (800, 0),
        4: (400, -200),
        5: (400, -400),
        6: (800, 400),
        7: (400, 400),
    }
    ways = {1: ([1, 2], {}), 2: ([2, 3, 6, 7, 2], {}), 3: ([2, 4] if CONTROL else [2, 4, 5], {})}
    up(osm("map.osm", nodes, ways, [("only_right_turn", 1, 2, 3)]))
    if not CONTROL:
        say(ok("/v1/traffic", "4,5,closed\n5,4,closed\n"))
    reply = ok(f"/v1/route?from={place(200, 2)}&to={place(600, 2)}&path=true")
    say(reply)
    say(
        "with a stop in the side street:",
        [
            leg["annotation"]["nodes"]
            for leg in legs(place(200, 2), place(400, -100), place(600, 2)) or []
        ],
    )
    return not reply["reachable"]


judge(main)
