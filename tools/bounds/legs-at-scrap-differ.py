#!/usr/bin/env python3
# A stop lies on a one-way road that leaves the map, so a route through it moves it. Passes if, with
# continue_straight=false, each leg equals the cell of a table at the route's waypoints. CONTROL=1
# asks for the table at the stops themselves, and shows the bound.


from harness.maps import CONTROL, judge, ok, osm, place, say, up


def main():
    nodes = {1: (0, 0), 2: (500, 0), 3: (1000, 0), 4: (500, 400), 5: (500, 900)}
    up(
        osm(
            "map.osm",
            nodes,
            {1: ([1, 2, 3], {}), 2: ([2, 4, 5], {"oneway": "yes"})},
        )
    )
    stops = place(100, 0), place(500, 700), place(900, 0)
    reply = ok("/route/v1/driving/" + ";".join(stops) + "?continue_straight=false")
    moved = ["%.6f,%.6f" % tuple(point["location"]) for point in reply["waypoints"]]
    table = ok("/table/v1/driving/" + ";".join(stops if CONTROL else moved))["durations"]
    cells = [table[0][1], table[1][2]]
    driven = [leg["duration"] for leg in reply["routes"][0]["legs"]]
    say("cells", cells, "legs", driven)
    return cells != driven


judge(main)
